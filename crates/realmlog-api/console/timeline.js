// One page of the events of the selected realm or circle, newest first.

import { getJson } from "./api.js";
import { createPreview, showContent } from "./content.js";
import { createElement, createText, updateChildren } from "./dom.js";
import { formatAuthor, formatContent, formatName, formatTime, isolateText } from "./format.js";
import { showChain } from "./grants.js";

const PAGE_ROWS = 100;
/** A page of large messages ends early. */
const MAX_PAGE_CHARACTERS = 1 << 20;
const NEWEST_PAGE = { order: "newest" };
const OLDEST_PAGE = { order: "oldest" };

export class Timeline {
  #query = NEWEST_PAGE;
  #page = null;
  #selectedId = null;

  constructor(selection) {
    this.selection = selection;
  }

  /** Returns whether the page shows new events as they commit. */
  get isFollowing() {
    return this.#query === NEWEST_PAGE;
  }

  /** Returns the label of each paging button, and its effect or null if it is disabled. */
  listMoves() {
    const { events = [], hasMore = false } = this.#page ?? {};
    const hasOlder = this.#query.order === "newest" ? hasMore : this.#query !== OLDEST_PAGE;
    const createMove = (isEnabled, query) => (isEnabled ? () => this.#selectPage(query) : null);
    return [
      ["Newest", createMove(!this.isFollowing, NEWEST_PAGE)],
      ["Newer", createMove(events.length && !this.isFollowing, { order: "oldest", after: events[0]?.cursor })],
      ["Older", createMove(events.length && hasOlder, { order: "newest", before: events.at(-1)?.cursor })],
      ["Oldest", createMove(hasOlder, OLDEST_PAGE)],
    ];
  }

  /** Loads the page again if `revision` has changed, which may redact a row or change a name. */
  async refresh(revision) {
    const query = this.#query;
    if (this.#page?.revision !== revision) {
      const page = await this.#fetchPage(query, revision);
      if (query !== this.#query) return;
      if (query.order === "oldest" && !page.hasMore) {
        this.#selectPage(NEWEST_PAGE);
        return this.refresh(revision);
      }
      this.#page = page;
    }
    if (this.selection.isCurrent(this)) this.render();
    await this.#refreshDetail();
  }

  render() {
    const rows = this.#page?.events.map((event) => this.#createRow(event));
    updateChildren("timeline", rows?.length ? rows : [createText("muted", rows ? "No events" : "Loading…")]);
  }

  #selectPage(query) {
    [this.#query, this.#page] = [query, null];
  }

  /** Joins the node's pages. One event beyond the last row shows whether there are more. */
  async #fetchPage(query, revision) {
    const { realm, circle } = this.selection;
    const parameters = { ...query, circle };
    const events = [];
    let [hasMore, characterCount] = [true, 0];
    while (hasMore && events.length <= PAGE_ROWS && characterCount < MAX_PAGE_CHARACTERS) {
      parameters.limit = PAGE_ROWS + 1 - events.length;
      const page = await getJson(`realms/${realm}/events`, parameters);
      events.push(...page.events);
      for (const { content } of page.events) characterCount += (content?.text ?? content?.base64 ?? "").length;
      parameters[query.order === "newest" ? "before" : "after"] = page.cursor;
      hasMore = page.has_more && this.selection.isCurrent(this);
    }
    hasMore ||= events.length > PAGE_ROWS;
    events.splice(PAGE_ROWS);
    if (query.order === "oldest") events.reverse();
    return { events, hasMore, revision };
  }

  #createRow(event) {
    const onclick = () => {
      this.#selectedId = event.event_id;
      this.render();
      this.#refreshDetail();
    };
    const ariaCurrent = String(event.event_id === this.#selectedId);
    const button = createElement(
      "button",
      { title: `Position ${event.cursor}`, ariaCurrent, onclick },
      createText("muted", formatTime(event.timestamp)),
      createText("muted", this.selection.getCircleName(event.circle)),
      createText("name", formatAuthor(event.author)),
      createText("action", event.action.type),
      createPreview(this.#describeEvent(event)),
    );
    return createElement("li", {}, button);
  }

  /** A grant can be revoked, and a message redacted, while it is selected. */
  async #refreshDetail() {
    const id = this.#selectedId;
    if (!id) return;
    const isShown = () => id === this.#selectedId && this.selection.isCurrent(this);
    try {
      const detail = await getJson(`realms/${this.selection.realm}/events/${id}`);
      if (!isShown()) return;
      showContent(this.#describeEvent(detail.event));
      showChain(detail);
    } catch (error) {
      if (!isShown()) return;
      showContent("");
      updateChildren("chain", [createText("failure", error.message)]);
    }
  }

  #describeEvent({ action, body_status, content, key }) {
    if (action.member) {
      return this.selection.getMemberName(action.member) + (action.role ? ` as ${action.role}` : "");
    }
    if (action.type === "realm.transfer") return `to ${formatName(null, action.station)}`;
    if (action.type === "organization.remove") return formatName(null, action.organization);
    const text = formatContent(content, body_status);
    if (key === null) return text;
    return action.type === "record.put" ? `\u200e${isolateText(key)} = ${text}` : isolateText(key);
  }
}
