/** One stream of the events of all of a reader's realms, which resumes with no gap or repeat. */

import type { Connection } from "./connection.js";
import type { RealmSession } from "./session.js";
import type { Signer } from "./signer.js";
import {
  MARKER_PATTERN,
  MARKER_PREFIX_LENGTH,
  MARKER_ZEROS,
  StoredMarkers,
} from "./stored-markers.js";
import { followMessages, trackStaleness } from "./subscription.js";
import {
  type EventView,
  parseEvent,
  parseJson,
  type RealmEvent,
  type StaleReason,
} from "./types.js";

/** A stream forgets the positions of earlier realms that the reader has left. */
const MAX_LEFT_REALMS = 4096;

export interface AllRealmsOptions {
  /**
   * The cursor to start after, by realm id. Any other realm starts at its first event. The stream
   * keeps a marker for each circle in this object, so store all of it.
   */
  cursors?: Record<string, string>;
  signal?: AbortSignal;
  /** Like a circle's `onStale`, for each realm. `realmId` is null for the whole stream. */
  onStale?: (realmId: string | null, reason: StaleReason | null) => void;
}

export async function* followAllRealms(
  connection: Connection,
  signer: Signer,
  getSession: (realmId: string) => RealmSession,
  { cursors = {}, signal, onStale }: AllRealmsOptions,
): AsyncGenerator<RealmEvent & { realm: string }> {
  const realms: Record<string, { after?: string; min_commit?: number }> = {};
  const stored = new StoredMarkers(cursors);
  for (const [realm, after] of Object.entries(stored.startPositions)) realms[realm] = { after };
  const trackers = new Map<string | null, (reason: StaleReason | null) => void>();
  const setReason = (realm: string | null, reason: StaleReason | null) => {
    const subject = realm === null ? "all realms" : `realm ${realm}`;
    const tracker = trackers.get(realm) ?? trackStaleness(subject, onStale?.bind(null, realm));
    trackers.set(realm, tracker);
    tracker(reason);
  };
  const setMarker = (id: string, cursor: string | null) => {
    stored.setMarker(id, cursor);
    if (cursor === null) delete realms[id];
    else realms[id] = { after: cursor };
  };
  // The realms whose last stale reason is `access_ended`, oldest first.
  const leftRealms = new Set<string>();
  const updateLeftRealms = (realm: string, reason: StaleReason | null) => {
    leftRealms.delete(realm);
    if (reason === "access_ended") leftRealms.add(realm);
    const [oldestRealm] = leftRealms;
    if (oldestRealm === undefined || leftRealms.size <= MAX_LEFT_REALMS) return;
    leftRealms.delete(oldestRealm);
    trackers.delete(oldestRealm);
    delete realms[oldestRealm];
    const prefix = oldestRealm.slice(0, MARKER_PREFIX_LENGTH) + MARKER_ZEROS;
    for (const id in realms) {
      if (id.startsWith(prefix) && MARKER_PATTERN.test(id)) setMarker(id, null);
    }
  };
  const createRequest = () => {
    const authorization = signer.getAuthorization();
    return { path: "/v1/subscription", body: { realms }, authorization, signal };
  };
  for await (const message of followMessages(connection, signer, createRequest)) {
    setReason(null, message ? null : "reconnecting");
    if (message?.event === "event") {
      const view = parseJson<EventView & { realm: string }>(message.data);
      realms[view.realm] = { ...realms[view.realm], after: view.cursor };
      getSession(view.realm).observeCursor(view.cursor);
      stored.recordEvent(view.realm, view.cursor);
      yield { ...parseEvent(view), realm: view.realm };
    } else if (message?.event === "backlog") {
      const view = parseJson<EventView & { realm: string; marker: string }>(message.data);
      const position = realms[view.realm]?.after ?? "0.0";
      realms[view.marker] = { after: view.cursor };
      const cursor = stored.recordBacklogEvent(view.realm, view.marker, view.cursor, position);
      yield { ...parseEvent(view), cursor, realm: view.realm };
    } else if (message?.event === "markers") {
      const markers: Record<string, string | null> = JSON.parse(message.data);
      for (const [id, cursor] of Object.entries(markers)) setMarker(id, cursor);
    } else if (message?.event === "progress") {
      const { realm, cursor, min_commit, stale_reason } = JSON.parse(message.data);
      // A node of release 0.3.0 takes a marker for a realm.
      if (MARKER_PATTERN.test(realm)) continue;
      realms[realm] = { after: cursor, min_commit };
      getSession(realm).raiseMinCommit(min_commit);
      setReason(realm, stale_reason);
      updateLeftRealms(realm, stale_reason);
    }
  }
}
