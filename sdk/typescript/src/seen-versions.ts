/** The records that a client has read or claimed, and the claims that it has extended. */

import { RealmlogError } from "./errors.js";
import { isLost } from "./generation.js";
import { MAX_ENTRIES_PER_COMMIT } from "./protocol.js";
import type { CircleView } from "./session.js";
import type { Generation } from "./types.js";

const MAX_ENTRIES = 262_144;
/** Deleting the first key of a large `Map` again and again is slow, so many go at once. */
const EVICTION_COUNT = 4096;

/** A circle id followed by a key. */
type RecordId = string;

function evictOldest(entries: Set<RecordId> | Map<RecordId, unknown>): void {
  if (entries.size < MAX_ENTRIES + EVICTION_COUNT) return;
  for (const oldest of entries.keys()) {
    if (entries.size <= MAX_ENTRIES) return;
    entries.delete(oldest);
  }
}

/** Any task can use a client, so it cannot know which of its reads a write follows. */
export class SeenVersions {
  /** Null once there are more than `MAX_ENTRIES`: every record then counts as read. */
  #readRecords: Set<RecordId> | null = new Set();
  readonly #openTasks = new Set<RecordId>();
  /** The oldest are forgotten, so that a worker's other writes keep their default. */
  readonly #completedTasks = new Set<RecordId>();
  readonly #listedPrefixes = new Set<RecordId>();
  readonly #prefixLengths = new Set<number>();
  /** The first and last version of a claim that only this client's extensions have changed. */
  readonly #extensions = new Map<RecordId, [first: number, last: number]>();
  #generation?: Generation;
  #predecessors: SeenVersions[] = [];
  readonly #originalIds = new Map<string, string[]>();

  /** Counts the reads of the circles that a successor realm's `circles` continue. */
  observeOriginals(predecessors: SeenVersions[], circles: CircleView[]): void {
    this.#predecessors = predecessors;
    for (const { id, original_ids } of circles) {
      if (original_ids) this.#originalIds.set(id, original_ids);
    }
  }

  /** Returns the version to which this client has extended the claim with `version`. */
  getExtendedVersion(record: RecordId, version: number): number {
    if (isLost(this.#generation, Math.floor(version / MAX_ENTRIES_PER_COMMIT))) return version;
    const [first, last] = this.#extensions.get(record) ?? [version, version];
    return first <= version && version <= last ? last : version;
  }

  observeExtension(record: RecordId, previous: number, version: number): void {
    const extensions = this.#extensions;
    const [first, last] = extensions.get(record) ?? [previous, previous];
    extensions.delete(record);
    extensions.set(record, [last === previous ? first : previous, version]);
    evictOldest(extensions);
  }

  /** Forgets the extensions that the recovery which started `generation` has lost. */
  observeGeneration(generation: Generation | undefined): void {
    this.#generation = generation;
    const firstVersion = (generation?.first_commit ?? 0) * MAX_ENTRIES_PER_COMMIT;
    for (const [record, [, last]] of this.#extensions) {
      if (last >= firstVersion) this.#extensions.delete(record);
    }
  }

  /** Returns what a write without an expected version expects. Throws if that is unknown. */
  selectDefaultVersion(record: RecordId, key: string): "any" | "absent" {
    const isTask = this.#openTasks.has(record) || this.#completedTasks.has(record);
    if (this.#readRecords && !this.#readRecords.has(record) && !isTask) {
      const isListed = (length: number) => this.#listedPrefixes.has(record.slice(0, length));
      const circle = record.slice(0, record.length - key.length);
      const originalVersions = (this.#originalIds.get(circle) ?? []).flatMap((original) =>
        this.#predecessors.map((it) => it.selectDefaultVersion(original + key, key)),
      );
      if (originalVersions.includes("absent")) return "absent";
      return [...this.#prefixLengths].some(isListed) ? "absent" : "any";
    }
    throw new RealmlogError(
      "invalid_request",
      `this client may have read or claimed record ${JSON.stringify(key)}; use updateRecord, ` +
        'or pass expected: the version that you read, "absent", or "any" to overwrite',
    );
  }

  /** A listing also shows which keys are absent. */
  observeListing(prefix: RecordId): void {
    if (this.#listedPrefixes.size === MAX_ENTRIES) {
      this.#readRecords = null;
    } else {
      this.#listedPrefixes.add(prefix);
      this.#prefixLengths.add(prefix.length);
    }
  }

  observeRead(record: RecordId): void {
    if (this.#readRecords && this.#readRecords.add(record).size > MAX_ENTRIES) {
      this.#readRecords = null;
    }
  }

  observeTaskClaim(record: RecordId): void {
    if (this.#openTasks.size === MAX_ENTRIES) this.#readRecords = null;
    else this.#openTasks.add(record);
  }

  observeTaskCompletion(record: RecordId): void {
    this.#openTasks.delete(record);
    this.#completedTasks.delete(record);
    evictOldest(this.#completedTasks.add(record));
  }

  observeWrite(record: RecordId, isHeld: boolean): void {
    if (isHeld) this.observeRead(record);
    else this.#extensions.delete(record);
  }
}
