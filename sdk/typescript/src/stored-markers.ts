/**
 * Keeps markers in a caller's `cursors`, so that a stream can resume after any yielded event.
 *
 * Each realm has a log of the marker changes that follow the caller's stored cursor. The next stream
 * applies those that precede the event after the cursor that is stored by then.
 */

/** A marker is a cursor for one circle. Its id has digits of the realm, zeros, and digits of the circle. */
export const MARKER_PREFIX_LENGTH = 24;
export const MARKER_ZEROS = "0".repeat(16);
export const MARKER_PATTERN = /^(?!0{24}).{24}0{16}(?!0{24})/;
/** The id of a realm's log has these digits after the realm's prefix. */
const LOG_ID_SUFFIX = `${"0".repeat(15)}1${"0".repeat(24)}`;
/**
 * The event's own cursor, the realm's position, the event's number among the realm's backlog events,
 * and the circle's digits of the marker's id.
 */
const BACKLOG_CURSOR_PATTERN = /^(\d+\.\d+)\.(\d+\.\d+)\.(\d+)\.([0-9a-f]{24})$/;

const getPrefix = (id: string) => id.slice(0, MARKER_PREFIX_LENGTH);

/** Returns the part of `cursor` that names its event. */
export function getEventCursor(cursor?: string): string | undefined {
  return BACKLOG_CURSOR_PATTERN.exec(cursor ?? "")?.[1] ?? cursor;
}

/** Returns a key that sorts one realm's cursors in the order in which they are yielded. */
function computeStreamOrder(cursor?: string | null): string {
  const numbers = (cursor ?? "").replace(BACKLOG_CURSOR_PATTERN, "$2.$3").match(/\d+/g) ?? [];
  return numbers.map((digits) => digits.padStart(20, "0")).join("");
}

interface RealmLog {
  realm: string;
  /** Of the last yielded event. */
  lastCursor: string | null;
  backlogCount: number;
  /**
   * The id and marker of that event, if it is a backlog's and `changes` lacks them. Its cursor has
   * them, so a backlog needs only one change.
   */
  backlogMarker?: [string, string];
  /** The cursor of the preceding event, a marker's id, and its value or null for a deletion. */
  changes: [string | null, string, string | null][];
}

export class StoredMarkers {
  readonly startPositions: Record<string, string> = {};
  readonly #cursors: Record<string, string>;
  /** By the prefix of a realm's id. */
  readonly #logs = new Map<string, RealmLog>();

  constructor(cursors: Record<string, string>) {
    this.#cursors = Object.isExtensible(cursors) ? cursors : { ...cursors };
    for (const id of Object.keys(cursors)) {
      if (MARKER_PATTERN.test(id) || id.endsWith(LOG_ID_SUFFIX)) continue;
      this.startPositions[id] = this.#loadRealm(id);
    }
    for (const [id, marker] of Object.entries(this.#cursors)) {
      if (MARKER_PATTERN.test(id)) this.startPositions[id] = marker;
      // The remaining changes follow events that this stream yields again.
      if (id.endsWith(LOG_ID_SUFFIX)) this.#cursors[id] = "[]";
    }
  }

  /** Returns the position from which `realm` continues. */
  #loadRealm(realm: string): string {
    const [log, prefix, cursor] = [this.#getLog(realm), getPrefix(realm), this.#cursors[realm]];
    log.lastCursor = cursor;
    log.changes = JSON.parse(this.#cursors[prefix + LOG_ID_SUFFIX] ?? "[]");
    this.#applyChanges(log);
    log.changes = [];
    const match = BACKLOG_CURSOR_PATTERN.exec(cursor);
    if (!match) return cursor;
    this.#cursors[prefix + MARKER_ZEROS + match[4]] = match[1];
    log.backlogCount = Number(match[3]);
    return match[2];
  }

  setMarker(markerId: string, marker: string | null): void {
    const log = this.#logs.get(getPrefix(markerId));
    if (!log) {
      this.#storeMarker(markerId, marker);
      return;
    }
    this.#endBacklog(log);
    log.changes.push([log.lastCursor, markerId, marker]);
    this.#applyChanges(log);
    this.#storeLog(log);
  }

  /** Call it before an event is yielded. */
  recordEvent(realm: string, cursor: string): void {
    const log = this.#getLog(realm);
    const hasAddedChange = this.#endBacklog(log);
    if (this.#applyChanges(log) || hasAddedChange) this.#storeLog(log);
    log.lastCursor = cursor;
  }

  /** Like `recordEvent`, for the event at `marker`. Returns the cursor to yield it with. */
  recordBacklogEvent(realm: string, markerId: string, marker: string, position: string): string {
    const log = this.#getLog(realm);
    if (log.backlogMarker?.[0] === markerId) log.backlogMarker = undefined;
    const circleDigits = markerId.slice(-MARKER_PREFIX_LENGTH);
    const cursor = `${marker}.${position}.${++log.backlogCount}.${circleDigits}`;
    this.recordEvent(realm, cursor);
    log.backlogMarker = [markerId, marker];
    return cursor;
  }

  #getLog(realm: string): RealmLog {
    let log = this.#logs.get(getPrefix(realm));
    if (!log) {
      log = { realm, lastCursor: null, backlogCount: 0, changes: [] };
      this.#logs.set(getPrefix(realm), log);
    }
    return log;
  }

  /** Returns whether it has added a change. */
  #endBacklog(log: RealmLog): boolean {
    if (!log.backlogMarker) return false;
    log.changes.push([log.lastCursor, ...log.backlogMarker]);
    log.backlogMarker = undefined;
    return true;
  }

  /** Applies and removes the changes that the stored cursor has reached. Returns whether any. */
  #applyChanges(log: RealmLog): boolean {
    if (log.changes.length === 0) return false;
    const storedOrder = computeStreamOrder(this.#cursors[log.realm]);
    const index = log.changes.findIndex(([cursor]) => computeStreamOrder(cursor) > storedOrder);
    const changes = log.changes.splice(0, index < 0 ? log.changes.length : index);
    for (const [, markerId, marker] of changes) this.#storeMarker(markerId, marker);
    return changes.length > 0;
  }

  #storeLog(log: RealmLog): void {
    const logId = getPrefix(log.realm) + LOG_ID_SUFFIX;
    // An empty log is not deleted, because a caller's store may only overwrite keys.
    if (log.changes.length > 0 || logId in this.#cursors) {
      this.#cursors[logId] = JSON.stringify(log.changes);
    }
  }

  #storeMarker(markerId: string, marker: string | null): void {
    if (marker === null) delete this.#cursors[markerId];
    else this.#cursors[markerId] = marker;
  }
}
