/** Keeps the markers in a caller's `cursors` no further than the events that the caller has stored. */

/** A marker is a cursor for one circle. Its id has this many digits of its realm's id, and then these zeros. */
export const MARKER_PREFIX_LENGTH = 24;
export const MARKER_ZEROS = "0".repeat(16);
export const MARKER_PATTERN = /^(?!0{24}).{24}0{16}(?!0{24})/;
/** The marker of a circle that has been sent as far as its realm. */
const CURRENT_MARKER = "0.0";
/**
 * An id with these digits instead of the zeros holds a pending change: `MARKER/GROUP`, with an empty
 * `MARKER` for a deletion. `GROUP` tells it from older ones, which a caller's store may have kept.
 */
const PENDING_DIGITS = `${"0".repeat(15)}1`;
/**
 * The id that ends with these holds `CURSOR/GROUP`. That group's changes are valid only if the caller
 * has stored `CURSOR`, which is of the realm's last yielded event.
 */
const CONDITION_SUFFIX = PENDING_DIGITS + "0".repeat(24);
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
  readonly #changes = new Map<string, { group: string; markers: Map<string, string | null> }>();
  readonly #hasLoadedMarkers: boolean;
  #paddingIndex = -1;

  constructor(callerCursors: Record<string, string>) {
    const cursors = Object.isExtensible(callerCursors) ? callerCursors : { ...callerCursors };
    this.cursors = cursors;
    const pending = new Map(
      Object.entries(cursors).filter(([id]) => id.startsWith(PENDING_DIGITS, MARKER_PREFIX_LENGTH)),
    );
    for (const id of pending.keys()) delete cursors[id];
    const realms = Object.keys(cursors).filter((id) => !MARKER_PATTERN.test(id));
    const realmCursors = new Map(realms.map((id) => [getPrefix(id), cursors[id]]));
    for (const [id, change] of pending) {
      const [prefix, [marker, group]] = [getPrefix(id), change.split("/")];
      const condition = pending.get(prefix + CONDITION_SUFFIX);
      if (condition === `${realmCursors.get(prefix)}/${group}` && !id.endsWith(CONDITION_SUFFIX)) {
        this.#storeMarker(replaceDigits(id, MARKER_ZEROS), marker || null);
      }
    }
    this.#hasLoadedMarkers = Object.keys(cursors).some((id) => MARKER_PATTERN.test(id));
  }

  setMarker(markerId: string, cursor: string | null): void {
    const prefix = getPrefix(markerId);
    this.#storeChanges(prefix);
    const last = this.#lastEvents.get(prefix);
    if (!last || this.cursors[last.realm] === last.cursor) {
      this.#storeMarker(markerId, cursor);
      return;
    }
    // A removal from a circle is valid with any earlier cursor of the realm. The root circle's
    // marker is not, since the realm continues no earlier than it.
    const isRoot = markerId === prefix + MARKER_ZEROS + prefix;
    if (cursor && !isRoot && this.cursors[markerId] === CURRENT_MARKER) {
      this.#storeMarker(markerId, cursor);
    }
    this.#addChange(markerId, cursor, last.cursor);
  }

  /** Call it before an event is yielded. */
  recordEvent(realm: string, cursor: string): void {
    const prefix = getPrefix(realm);
    this.#storeChanges(prefix);
    // A repeated event's cursor can be stored already, which says nothing of earlier events.
    const lastCursor = this.cursors[realm] === cursor ? "" : cursor;
    this.#lastEvents.set(prefix, { realm, cursor: lastCursor });
    const changes = this.#changes.get(prefix);
    if (changes) this.cursors[prefix + CONDITION_SUFFIX] = `${lastCursor}/${changes.group}`;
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
    this.#addChange(markerId, marker, this.#lastEvents.get(prefix)?.cursor ?? "");
    return cursor;
  }

  #padCursor(cursor: string): string {
    this.#paddingIndex = (this.#paddingIndex + 1) % MAX_PADDING ** 2;
    const commitZeros = "0".repeat(Math.floor(this.#paddingIndex / MAX_PADDING));
    return commitZeros + cursor.replace(".", `.0${"0".repeat(this.#paddingIndex % MAX_PADDING)}`);
  }

  #addChange(markerId: string, cursor: string | null, lastCursor: string): void {
    const prefix = getPrefix(markerId);
    const { group, markers } = this.#changes.get(prefix) ?? {
      group: lastCursor,
      markers: new Map(),
    };
    this.#changes.set(prefix, { group, markers: markers.set(markerId, cursor) });
    this.cursors[prefix + CONDITION_SUFFIX] = `${lastCursor}/${group}`;
    this.cursors[replaceDigits(markerId, PENDING_DIGITS)] = `${cursor ?? ""}/${group}`;
  }

  #storeChanges(prefix: string): void {
    const changes = this.#changes.get(prefix);
    const last = this.#lastEvents.get(prefix);
    if (!changes || !last || this.cursors[last.realm] !== last.cursor) return;
    this.#changes.delete(prefix);
    for (const [markerId, cursor] of changes.markers) {
      this.#storeMarker(markerId, cursor);
      delete this.cursors[replaceDigits(markerId, PENDING_DIGITS)];
    }
    delete this.cursors[prefix + CONDITION_SUFFIX];
  }

  #storeMarker(markerId: string, cursor: string | null): void {
    if (cursor === null) delete this.cursors[markerId];
    else this.cursors[markerId] = cursor;
  }
}
