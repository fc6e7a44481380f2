/** The record versions that a client has read or claimed, which a later write expects. */

import type { ExpectedVersion } from "./protocol.js";

const MAX_ENTRIES = 262_144;
/** Deleting the first key of a large `Map` again and again is slow, so many go at once. */
const EVICTION_COUNT = 4096;

/** A circle id followed by a key. */
type RecordId = string;
type Entries = Map<RecordId, ExpectedVersion>;

function storeEntry<Entry>(entries: Map<RecordId, Entry>, record: RecordId, entry: Entry): void {
  entries.delete(record);
  entries.set(record, entry);
  if (entries.size < MAX_ENTRIES + EVICTION_COUNT) return;
  for (const oldest of entries.keys()) {
    if (entries.size <= MAX_ENTRIES) return;
    entries.delete(oldest);
  }
}

/** A claim outranks later reads, which would let a late result overwrite another. */
export class SeenVersions {
  readonly #claims: Entries = new Map();
  readonly #reads: Entries = new Map();
  /** The first and last version of a claim that only this client's extensions have changed. */
  readonly #extensions = new Map<RecordId, [first: number, last: number]>();

  /** Returns the version to which this client has extended the claim with `version`. */
  getExtendedVersion(record: RecordId, version: number): number {
    const [first, last] = this.#extensions.get(record) ?? [version, version];
    return first <= version && version <= last ? last : version;
  }

  observeExtension(record: RecordId, previous: number, version: number): void {
    const [first, last] = this.#extensions.get(record) ?? [previous, previous];
    storeEntry(this.#extensions, record, [last === previous ? first : previous, version]);
  }

  getExpected(record: RecordId): ExpectedVersion {
    return this.#claims.get(record) ?? this.#reads.get(record) ?? "any";
  }

  observeRead(record: RecordId, version: ExpectedVersion): void {
    storeEntry(this.#reads, record, version);
  }

  /** A record that was never read or claimed stays unconditional. */
  observeWrite(record: RecordId, version: ExpectedVersion, isHeld: boolean): void {
    if (isHeld) {
      storeEntry(this.#claims, record, version);
      return;
    }
    this.#extensions.delete(record);
    if (this.#claims.delete(record) || this.#reads.has(record)) {
      storeEntry(this.#reads, record, version);
    }
  }

  /** Keeps a lost claim's version, so that a repeated write fails too, until the next read. */
  observeConflict(record: RecordId, expected: ExpectedVersion): void {
    if (this.#claims.get(record) !== expected) return;
    this.#claims.delete(record);
    storeEntry(this.#reads, record, expected);
  }
}
