// One page of the events of the selected realm or circle, newest first.

import { fetchEvents, getJson } from "./api.js";
import { clearDetail, createPlaceholder, createPreview, revealDetail, showContent } from "./content.js";
import { createElement, createText, setPressHandler, updateChildren } from "./dom.js";
import { formatAuthor, formatName, formatTime } from "./format.js";
import { showChain } from "./grants.js";
import { EditTracker, fetchLatestEdit } from "./messages.js";

const PAGE_ROWS = 100;
const NEWEST_PAGE = { order: "newest" };
const OLDEST_PAGE = { order: "oldest" };

export class Timeline {
  #query = NEWEST_PAGE;
  #page = null;
  #editTracker = new EditTracker();
  #selectedId = null;

  constructor(selection) {
    this.selection = selection;
  }

  /** Returns whether the page shows new events as they commit. */
  get isFollowing() {
    return this.#query === NEWEST_PAGE || (this.#query.order === "oldest" && this.#page?.hasMore === false);
  }

  get hasPage() {
    return this.#page !== null;
  }

  /** Returns the label of each paging button, and its effect or null if it is disabled. */
  listMoves() {
    const { events = [], hasMore = false } = this.#page ?? {};
    const hasOlder = this.#query.order === "newest" ? hasMore : this.#query !== OLDEST_PAGE;
    const createMove = (isEnabled, query) => (isEnabled ? () => this.#selectPage(query) : null);
    return [
      ["Newest", createMove(this.#query !== NEWEST_PAGE, NEWEST_PAGE)],
      ["Newer", createMove(events.length && !this.isFollowing, { order: "oldest", after: events[0]?.cursor })],
      ["Older", createMove(events.length && hasOlder, { order: "newest", before: events.at(-1)?.cursor })],
      ["Oldest", createMove(hasOlder, OLDEST_PAGE)],
    ];
  }

  /** Loads the page again if `revision` has changed, which may redact a row or change a name. */
  async refresh(revision) {
    if (this.#page?.revision !== revision) {
      // Each selected page has its own tracker.
      const tracker = this.#editTracker;
      const isActive = () => tracker === this.#editTracker && this.selection.isCurrent(this);
      const page = await this.#fetchPage(this.#query, tracker, revision, isActive);
      if (tracker !== this.#editTracker) return this.refresh(revision);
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
    [this.#query, this.#page, this.#editTracker] = [query, null, new EditTracker()];
  }

  /** One event beyond the last row shows whether there are more. */
  async #fetchPage(query, tracker, revision, isActive) {
    const { realm, circle } = this.selection;
    let { events, hasMore } = await fetchEvents(realm, { ...query, circle }, PAGE_ROWS + 1, isActive);
    hasMore ||= events.length > PAGE_ROWS;
    events.splice(PAGE_ROWS);
    if (query.order === "oldest") events.reverse();
    if (query !== NEWEST_PAGE) await tracker.refresh(this.selection, events, isActive);
    return { events, hasMore, revision, replacedIds: tracker.findReplacedEvents(events) };
  }

  #createRow(event) {
    const button = createElement(
      "button",
      { title: `Position ${event.cursor}`, ariaCurrent: String(event.event_id === this.#selectedId) },
      createText("muted", formatTime(event.timestamp)),
      createText("muted", this.selection.getCirclePath(event.circle)),
      createText("name", formatAuthor(event.author)),
      createText("action", describeAction(event)),
      this.#page.replacedIds.has(event.event_id) ? createPlaceholder("edited; select the row for the current text") : "",
      createPreview(this.#getBody(event)),
    );
    setPressHandler(button, () => {
      if (this.#selectedId !== event.event_id) clearDetail("Loading…");
      this.#selectedId = event.event_id;
      this.render();
      this.#refreshDetail().then(revealDetail);
    });
    return createElement("li", {}, button);
  }

  /** A grant can be revoked, and a message edited or redacted, while it is selected. */
  async #refreshDetail() {
    const id = this.#selectedId;
    if (!id) return;
    const isShown = () => id === this.#selectedId && this.selection.isCurrent(this);
    try {
      const detail = await getJson(`realms/${this.selection.realm}/events/${id}`);
      const edit = await fetchLatestEdit(this.selection.realm, detail.event, isShown);
      if (!isShown()) return;
      const body = this.#getBody(detail.event);
      if (edit) {
        const caption = `current text, edited by ${formatAuthor(edit.author)} at ${formatTime(edit.timestamp)}`;
        showContent({ ...this.#getBody(edit), caption }, { ...body, caption: "replaced text of this event" });
      } else {
        showContent(body);
      }
      showChain(detail, this.selection);
    } catch (error) {
      if (!isShown()) return;
      showContent();
      updateChildren("chain", [createText("failure", error.message)]);
    }
  }

  #getBody({ action, body_status: status, content, key }) {
    if (action.member) {
      return { label: this.selection.getMemberName(action.member) + (action.role ? ` as ${action.role}` : "") };
    }
    if (action.type === "realm.transfer") return { label: `to ${formatName(null, action.station)}` };
    if (action.type === "organization.remove") return { label: formatName(null, action.organization) };
    return action.type === "record.delete" && key !== null ? { key, status: "none" } : { key, content, status };
  }
}

/** A post or record write, its edits and its redaction show the same message id. A claim is a put with a hold. */
function describeAction({ action, message_id }) {
  const text = action.hold_until == null ? action.type : `claim until ${formatTime(action.hold_until)}`;
  return message_id ? `${text} #${formatName(null, message_id)}` : text;
}
