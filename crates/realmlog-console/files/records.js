// One page of the records of the selected circle or realm, by circle and in key order.

import { getJson, isListFull } from "./api.js";
import { clearDetail, createPlaceholder, createPreview, revealDetail, showContent } from "./content.js";
import { createElement, createText, setPressHandler, updateChildren } from "./dom.js";
import { formatAuthor, formatName, formatRemainingLife } from "./format.js";
import { createEditButton } from "./forms.js";
import { showChain } from "./grants.js";

const PAGE_ROWS = 100;

export class RecordList {
  /** The `{ circle, after }` at which each page starts, up to the one that is shown. */
  #starts = [null];
  #page = null;
  #selectedId = null;
  /** The put whose author and chain the detail panel shows. */
  #shownEventId = null;
  isFollowing = true;

  constructor(selection, prefix) {
    Object.assign(this, { selection, prefix });
  }

  get hasPage() {
    return this.#page !== null;
  }

  /** Returns the label of each paging button, and its effect or null if it is disabled. */
  listMoves() {
    const [starts, next] = [this.#starts, this.#page?.next];
    const createMove = (isEnabled, target) =>
      isEnabled ? () => ([this.#starts, this.#page] = [target, null]) : null;
    return [
      ["First", createMove(starts.length > 1, [null])],
      ["Previous", createMove(starts.length > 1, starts.slice(0, -1))],
      ["Next", createMove(next, [...starts, next])],
    ];
  }

  async refresh(revision) {
    const starts = this.#starts;
    if (this.#page?.revision !== revision) {
      const page = await this.#fetchPage(starts.at(-1));
      if (starts !== this.#starts) return;
      this.#page = { ...page, revision };
    }
    if (this.selection.isCurrent(this)) this.render();
    await this.#refreshAuthor();
  }

  #findSelectedRecord() {
    return this.#page?.records.find(({ id }) => id === this.#selectedId);
  }

  async #refreshAuthor() {
    const eventId = this.#findSelectedRecord()?.event_id;
    if (!eventId) return;
    const detail = await getJson(`realms/${this.selection.realm}/events/${eventId}`).catch((error) => error);
    if (eventId !== this.#findSelectedRecord()?.event_id || !this.selection.isCurrent(this)) return;
    this.#shownEventId = eventId;
    if (detail instanceof Error) updateChildren("chain", [createText("failure", detail.message)]);
    else showChain(detail, this.selection);
  }

  /** Joins the node's pages of the readable circles. Ordering them by id keeps `start` valid when they change. */
  async #fetchPage(start) {
    const { realm, circle: selectedCircle, circles } = this.selection;
    const isIncluded = ({ id, readable }) => readable && id === (selectedCircle ?? id) && id >= (start?.circle ?? id);
    const records = [];
    for (const circle of circles.filter(isIncluded).map(({ id }) => id).sort()) {
      let after = circle === start?.circle ? start.after : null;
      do {
        const isFull = records.length >= PAGE_ROWS || isListFull(records.map(({ value }) => value));
        if (isFull || !this.selection.isCurrent(this)) return { records, next: { circle, after } };
        const query = { prefix: this.prefix, after, limit: PAGE_ROWS - records.length };
        const page = await getJson(`realms/${realm}/circles/${circle}/records`, query);
        records.push(...page.records.map((record) => ({ ...record, circle, id: `${circle}/${record.hashed_key}` })));
        after = page.next;
      } while (after);
    }
    return { records, next: null };
  }

  render() {
    const { circle, path } = this.selection;
    const records = this.#page?.records;
    const scope = circle ? `the circle ${path}` : `the circles of ${path} that you may read`;
    const emptyText = `No ${this.#starts.length > 1 ? "further" : "matching"} records in ${scope}`;
    const rows = records?.map((record) => this.#createRow(record));
    updateChildren("timeline", rows?.length ? rows : [createText("muted", rows ? emptyText : "Loading…")]);
    const selected = this.#findSelectedRecord();
    if (!selected) return clearDetail();
    showContent({ content: selected.value, status: selected.body_status });
    updateChildren("record-actions", [createEditButton(this.selection.realm, selected)].filter(Boolean));
    if (selected.event_id !== this.#shownEventId) updateChildren("chain", []);
  }

  #createRow({ id, circle, key, version, hold, holder, value, body_status }) {
    const button = createElement(
      "button",
      { title: id, ariaCurrent: String(id === this.#selectedId) },
      createText("muted", this.selection.getCirclePath(circle)),
      key === null ? createPlaceholder("unknown key") : createText("name", formatName(key)),
      createText("muted", `version ${version}`),
      createText("action", hold ? describeHold(holder, hold.until) : ""),
      createPreview({ content: value, status: body_status }),
    );
    setPressHandler(button, () => {
      this.#selectedId = id;
      this.render();
      this.#refreshAuthor().then(revealDetail);
    });
    return createElement("li", {}, button);
  }
}

function describeHold(holder, until) {
  const name = formatAuthor(holder);
  return until <= Date.now() ? `hold of ${name} has ended` : `held by ${name}, ${formatRemainingLife(until)}`;
}
