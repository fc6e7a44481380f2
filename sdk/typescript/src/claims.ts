/** Turns a record watch into a work queue that competing agents share. */

import { hasCode } from "./errors.js";
import type { RealmRecord } from "./types.js";

// The watch normally reports the winner's write sooner. This covers a hold that has ended by the
// estimated time but not by the station's.
const LOST_CLAIM_DELAY_MS = 1000;
const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;

export type RecordFilter = (record: RealmRecord) => boolean;

/** A pending record and the earliest realm time at which to claim it. */
interface Candidate {
  record: RealmRecord;
  availableAt: number;
}

/** The pending records of a watch. */
class CandidatePool {
  readonly #candidates = new Map<string, Candidate>();
  #failure?: { error: unknown };
  #notifyChange?: () => void;

  async trackRecords(records: AsyncIterable<RealmRecord>, isPending: RecordFilter): Promise<void> {
    try {
      for await (const record of records) {
        if (record.value && isPending(record)) {
          this.#candidates.set(record.key, { record, availableAt: record.hold_until ?? 0 });
          this.#notifyChange?.();
        } else {
          this.#candidates.delete(record.key);
        }
      }
    } catch (error) {
      this.#failure = { error };
      this.#notifyChange?.();
    }
  }

  /** Chooses at random, so that competing agents seldom claim the same record. */
  async waitForCandidate(getRealmTime: () => Promise<number>): Promise<Candidate> {
    for (;;) {
      const now = await getRealmTime();
      if (this.#failure) throw this.#failure.error;
      const candidates = [...this.#candidates.values()];
      const available = candidates.filter((candidate) => candidate.availableAt <= now);
      if (available.length > 0) return available[Math.floor(Math.random() * available.length)];
      const delayMs = candidates.reduce(
        (shortest, { availableAt }) => Math.min(shortest, availableAt - now),
        MAX_TIMER_DELAY_MS,
      );
      await this.#waitForChange(delayMs);
    }
  }

  #waitForChange(timeoutMs: number): Promise<void> {
    return new Promise((resolve) => {
      const timer = setTimeout(resolve, timeoutMs);
      this.#notifyChange = () => {
        this.#notifyChange = undefined;
        clearTimeout(timer);
        // The watch first delivers all records that it has received, to widen the choice.
        setImmediate(resolve);
      };
    });
  }
}

export async function* claimPendingRecords(
  watchRecords: (signal: AbortSignal) => AsyncIterable<RealmRecord>,
  isPending: RecordFilter,
  claimRecord: (record: RealmRecord) => Promise<RealmRecord | null>,
  getRealmTime: () => Promise<number>,
): AsyncGenerator<RealmRecord> {
  const pool = new CandidatePool();
  const controller = new AbortController();
  void pool.trackRecords(watchRecords(controller.signal), isPending);
  try {
    for (;;) {
      const candidate = await pool.waitForCandidate(getRealmTime);
      let claimed: RealmRecord | null;
      try {
        claimed = await claimRecord(candidate.record);
      } catch (error) {
        // Another writer's protected record must not end this worker.
        if (!hasCode(error, "not_author")) throw error;
        candidate.availableAt = Infinity;
        continue;
      }
      candidate.availableAt = claimed?.hold_until ?? (await getRealmTime()) + LOST_CLAIM_DELAY_MS;
      if (claimed) yield claimed;
    }
  } finally {
    controller.abort();
  }
}
