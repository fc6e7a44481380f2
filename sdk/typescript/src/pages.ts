/** Pages of events, in either direction and with filters. */

import type { Query } from "./connection.js";
import { RealmlogError } from "./errors.js";
import type { Action, Identity } from "./protocol.js";
import type { RealmSession } from "./session.js";
import { getEventCursor } from "./stored-markers.js";
import { type EventPage, type EventView, parseEvent, type RealmEvent } from "./types.js";

export const DEFAULT_PAGE_ITEMS = 1000;
export const MAX_PAGE_ITEMS = 10_000;

export interface ListEventsOptions {
  /** The maximum number of events. The default is 1,000. */
  limit?: number;
  newestFirst?: boolean;
  /** Only events after this cursor. */
  after?: string;
  /** Only events before this cursor. */
  before?: string;
  /** Only events of this person and their agents. */
  author?: Identity;
  action?: Action["type"];
  /** Only events committed at or after this time. A number is milliseconds since the Unix epoch. */
  since?: number | Date;
  /** Only events committed before this time. */
  until?: number | Date;
  /** Only the post with this event id, its edits and its redaction. */
  message?: string;
  /** Includes every circle of the realm that the signer may read. */
  allCircles?: boolean;
}

type PageView = Omit<EventPage, "events"> & { events: EventView[] };

function encodeTimeBound(name: string, time: number | Date | undefined): number | undefined {
  if (!(time instanceof Date)) return time;
  if (Number.isNaN(time.getTime())) {
    throw new RealmlogError("invalid_request", `\`${name}\` is an invalid Date`);
  }
  return Math.max(time.getTime(), 0);
}

/** Joins the node's pages, which can be short, until there are `limit` events or no more. */
export async function fetchEvents(
  session: RealmSession,
  circle: string,
  { limit = DEFAULT_PAGE_ITEMS, newestFirst, author, allCircles, ...filters }: ListEventsOptions,
): Promise<EventPage> {
  const events: RealmEvent[] = [];
  const query: Query = {
    ...filters,
    after: getEventCursor(filters.after),
    before: getEventCursor(filters.before),
    since: encodeTimeBound("since", filters.since),
    until: encodeTimeBound("until", filters.until),
    order: newestFirst ? "newest" : "oldest",
    circle: allCircles ? undefined : circle,
    author: author && `${author.person}@${author.organization}`,
  };
  for (;;) {
    query.limit = Math.min(limit - events.length, MAX_PAGE_ITEMS);
    const page = await session.fetchJson<PageView>("/events", query);
    const { cursor, has_more } = page;
    events.push(...page.events.map(parseEvent));
    if (events.length >= limit || !has_more) return { events, cursor, has_more };
    query[newestFirst ? "before" : "after"] = cursor;
  }
}
