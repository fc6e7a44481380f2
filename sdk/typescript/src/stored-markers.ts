/** Keeps the markers in a caller's `cursors` no further than the events that the caller has stored. */

/** A marker is a cursor for one circle. Its id has this many digits of its realm's id, and then these zeros. */
export const MARKER_PREFIX_LENGTH = 24;
export const MARKER_ZEROS = "0".repeat(16);
export const MARKER_PATTERN = /^(?!0{24}).{24}0{16}(?!0{24})/;
/**
 * An id with these digits instead of the zeros holds the marker of a yielded backlog event. It is
 * valid only if the caller has stored that event's cursor as the realm's. If that cursor differs
 * from the marker, it follows the marker after a slash.
 */
const PENDING_DIGITS = `${"0".repeat(15)}1`;
/** The most leading zeros that either number of a cursor gets. */
const MAX_PADDING = 31;

const getPrefix = (id: string) => id.slice(0, MARKER_PREFIX_LENGTH);

function replaceDigits(markerId: string, digits: string): string {
  return getPrefix(markerId) + digits + markerId.slice(MARKER_PREFIX_LENGTH + digits.length);
}

export class StoredMarkers {
  readonly cursors: Record<string, string>;
  /** By the prefix of a realm's id, its last yielded event. */
  readonly #lastEvents = new Map<string, { realm: string; cursor: string }>();
  /** By that prefix, the changes that wait until the caller has stored that event's cursor. */
  readonly #changes = new Map<string, Map<string, string | null>>();
  readonly #hasLoadedMarkers: boolean;
  #paddingIndex = -1;

  constructor(callerCursors: Record<string, string>) {
    const cursors = Object.isExtensible(callerCursors) ? callerCursors : { ...callerCursors };
    this.cursors = cursors;
    for (const [key, value] of Object.entries(cursors)) {
      if (!key.startsWith(PENDING_DIGITS, MARKER_PREFIX_LENGTH)) continue;
      delete cursors[key];
      const [marker, cursor = marker] = value.split("/");
      const isRealm = (id: string) => id.startsWith(getPrefix(key)) && !MARKER_PATTERN.test(id);
      if (Object.keys(cursors).some((id) => isRealm(id) && cursors[id] === cursor)) {
        cursors[replaceDigits(key, MARKER_ZEROS)] = marker;
      }
    }
    this.#hasLoadedMarkers = Object.keys(cursors).some((id) => MARKER_PATTERN.test(id));
  }

  setMarker(markerId: string, cursor: string | null): void {
    const prefix = getPrefix(markerId);
    this.#changes.set(prefix, (this.#changes.get(prefix) ?? new Map()).set(markerId, cursor));
    this.#storeChanges(prefix);
  }

  /** Call it before an event is yielded. */
  recordEvent(realm: string, cursor: string): void {
    const prefix = getPrefix(realm);
    this.#storeChanges(prefix);
    this.#lastEvents.set(prefix, { realm, cursor });
  }

  /**
   * Like `recordEvent`, for the event at `marker`. Returns the cursor to yield it with.
   *
   * A caller that has passed no marker may store none, so it gets the realm's `position`. Leading
   * zeros make that differ from recent cursors, to show whether it has been stored.
   */
  recordBacklogEvent(realm: string, markerId: string, marker: string, position?: string): string {
    const prefix = getPrefix(realm);
    let cursor = marker;
    if (position && !this.#hasLoadedMarkers) {
      cursor = this.#padCursor(position);
      if (cursor === this.cursors[realm]) cursor = this.#padCursor(position);
    }
    this.recordEvent(realm, cursor);
    if (!this.#changes.has(prefix)) {
      const pending = cursor === marker ? marker : `${marker}/${cursor}`;
      this.cursors[replaceDigits(markerId, PENDING_DIGITS)] = pending;
    }
    return cursor;
  }

  #padCursor(cursor: string): string {
    this.#paddingIndex = (this.#paddingIndex + 1) % MAX_PADDING ** 2;
    const commitZeros = "0".repeat(Math.floor(this.#paddingIndex / MAX_PADDING));
    return commitZeros + cursor.replace(".", `.0${"0".repeat(this.#paddingIndex % MAX_PADDING)}`);
  }

  #storeChanges(prefix: string): void {
    const changes = this.#changes.get(prefix);
    const last = this.#lastEvents.get(prefix);
    if (!changes || (last && this.cursors[last.realm] !== last.cursor)) return;
    this.#changes.delete(prefix);
    for (const [markerId, cursor] of changes) {
      delete this.cursors[replaceDigits(markerId, PENDING_DIGITS)];
      if (cursor === null) delete this.cursors[markerId];
      else this.cursors[markerId] = cursor;
    }
  }
}
