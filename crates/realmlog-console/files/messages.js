// Finds the edits that have replaced the text of a post or of an earlier edit.

import { fetchEvents } from "./api.js";

/** With more new edits than this, each message of the page is looked up by itself. */
const MAX_SCANNED_EDITS = 100;

function hasMessageText({ action, body_status }) {
  return ["message.post", "message.edit"].includes(action.type) && body_status !== "redacted";
}

/** Returns the edit that has the current text of the message of `event`, or null if none replaces it. */
export async function fetchLatestEdit(realm, event, isActive) {
  if (!hasMessageText(event)) return null;
  const query = { message: event.action.post ?? event.event_id, order: "newest", after: event.cursor };
  try {
    const [latest] = (await fetchEvents(realm, query, 1, isActive)).events;
    return latest?.message_id === event.message_id && latest.action.type === "message.edit" ? latest : null;
  } catch (error) {
    // An edit can name a post that does not exist.
    if (["not_found", "unverified_absence"].includes(error.code)) return null;
    throw error;
  }
}

/** Tracks which messages of one page have an edit after that page. */
export class EditTracker {
  #editedMessageIds = new Set();
  /** The edits through this cursor are known for the page that has the events `#pageKey`. */
  #cursor = null;
  #pageKey = null;

  /** Reads the edits since the previous call. `events` is the page, newest first. */
  async refresh({ realm, circle }, events, isActive) {
    const messages = events.filter(hasMessageText);
    if (!messages.length) return;
    const pageKey = events.map(({ event_id }) => event_id).join();
    if (pageKey !== this.#pageKey) {
      [this.#pageKey, this.#cursor, this.#editedMessageIds] = [pageKey, events[0].cursor, new Set()];
    }
    const newestEvents = new Map(messages.toReversed().map((event) => [event.message_id, event]));
    const query = { circle, action: "message.edit", order: "newest", after: this.#cursor };
    const { events: edits, hasMore } = await fetchEvents(realm, query, MAX_SCANNED_EDITS, isActive);
    const scannedIds = new Set(edits.map(({ message_id }) => message_id));
    for (const [id, event] of newestEvents) {
      if (this.#editedMessageIds.has(id) || !isActive()) continue;
      if (scannedIds.has(id) || (hasMore && (await fetchLatestEdit(realm, event, isActive)))) this.#editedMessageIds.add(id);
    }
    this.#cursor = edits[0]?.cursor ?? this.#cursor;
  }

  /** Returns the ids of those `events`, newest first, whose text a later edit has replaced. */
  findReplacedEvents(events) {
    const [messageIds, eventIds] = [new Set(this.#editedMessageIds), new Set()];
    for (const event of events.filter(hasMessageText)) {
      if (messageIds.has(event.message_id)) eventIds.add(event.event_id);
      messageIds.add(event.message_id);
    }
    return eventIds;
  }
}
