// One page of the records of the selected circle, in key order.

import { getJson } from "./api.js";
import { clearDetail, createPreview, showContent } from "./content.js";
import { createElement, createText, updateChildren } from "./dom.js";
import { formatAuthor, formatContent, formatName, formatRemainingLife } from "./format.js";

const PAGE_ROWS = 100;

export class RecordList {
  /** The `after` value of each page up to the one that is shown. */
  #starts = [null];
  #page = null;
  #selectedKey = null;
  isFollowing = true;

  constructor(selection, prefix) {
    Object.assign(this, { selection, prefix });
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
      const { realm, circle } = this.selection;
      const query = { prefix: this.prefix, after: starts.at(-1), limit: PAGE_ROWS };
      let page;
      do {
        page = await getJson(`realms/${realm}/circles/${circle ?? realm}/records`, query);
        query.after = page.next;
      } while (page.next && !page.records.length && this.selection.isCurrent(this));
      if (starts !== this.#starts) return;
      this.#page = { ...page, revision };
    }
    if (this.selection.isCurrent(this)) this.render();
  }

  render() {
    const { realm, circle } = this.selection;
    const records = this.#page?.records;
    const emptyText = `No matching records in ${this.selection.getCircleName(circle ?? realm)}`;
    const rows = records?.map((record) => this.#createRow(record));
    updateChildren("timeline", rows?.length ? rows : [createText("muted", rows ? emptyText : "Loading…")]);
    const selected = records?.find(({ hashed_key }) => hashed_key === this.#selectedKey);
    if (!selected) return clearDetail();
    showContent(formatContent(selected.value, selected.body_status));
    updateChildren("chain", []);
  }

  #createRow({ key, hashed_key, version, hold, holder, value, body_status }) {
    const onclick = () => {
      this.#selectedKey = hashed_key;
      this.render();
    };
    const ariaCurrent = String(hashed_key === this.#selectedKey);
    const button = createElement(
      "button",
      { title: hashed_key, ariaCurrent, onclick },
      createText("name", key === null ? "[unknown key]" : formatName(key)),
      createText("muted", `version ${version}`),
      createText("action", hold ? describeHold(holder, hold.until) : ""),
      createPreview(formatContent(value, body_status)),
    );
    return createElement("li", {}, button);
  }
}

function describeHold(holder, until) {
  const name = formatAuthor(holder);
  return until <= Date.now() ? `hold of ${name} has ended` : `held by ${name}, ${formatRemainingLife(until)}`;
}
