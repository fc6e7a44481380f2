/** Bounds the writes to one station that have started and not ended, and so the client's memory. */

import { RealmlogError } from "./errors.js";

const MIN_WRITE_LIMIT = 4096;
/** The lower bound from a refusal until the backlog is empty, so that a slow station recovers soon. */
const MIN_OVERLOADED_WRITE_LIMIT = 1024;
const MAX_WRITE_LIMIT = 100_000;
const MAX_BACKLOG_BYTES = 256 << 20;
/** The limit approaches the number of writes that end in this time. */
const TARGET_DRAIN_MS = 1500;
/** The limit halves at most once in this time, so that one stall does not lower it. */
const HALF_LIFE_MS = 250;
/** A faster write says little about the rate: its time is mostly the round trip. */
const MIN_SAMPLE_MS = 250;

export class Backlog {
  #writeCount = 0;
  #byteCount = 0;
  #writeLimit = MAX_WRITE_LIMIT;
  #minWriteLimit = MIN_WRITE_LIMIT;
  #lastSampleTime = performance.now();
  /** Shared by the refusals of a full backlog, because a stack trace costs as much as a write. */
  #refusal?: RealmlogError;

  /** Returns the write's position. A write that changes authority is never refused. */
  admitWrite(byteCount: number, isContent: boolean): number {
    const isFull = this.#writeCount >= this.#writeLimit || this.#byteCount >= MAX_BACKLOG_BYTES;
    if (isFull && isContent) {
      this.#minWriteLimit = MIN_OVERLOADED_WRITE_LIMIT;
      this.#refusal ??= new RealmlogError(
        "overloaded",
        `${this.#writeCount} writes of ${this.#byteCount} bytes already wait for this station; await some before you start more`,
        true,
      );
      throw this.#refusal;
    }
    this.#refusal = undefined;
    this.#byteCount += byteCount;
    return ++this.#writeCount;
  }

  releaseWrite(byteCount: number): void {
    this.#byteCount -= byteCount;
    if (--this.#writeCount > 0) return;
    this.#writeLimit = MAX_WRITE_LIMIT;
    this.#minWriteLimit = MIN_WRITE_LIMIT;
  }

  /** Adapts the limit to the rate at which the writes before `position` have ended. */
  recordCommit(position: number, queueTime: number): void {
    const now = performance.now();
    const durationMs = now - queueTime;
    const target =
      durationMs < MIN_SAMPLE_MS ? MAX_WRITE_LIMIT : (position * TARGET_DRAIN_MS) / durationMs;
    const decay = 0.5 ** Math.min((now - this.#lastSampleTime) / HALF_LIFE_MS, 1);
    const limit = Math.max(target, this.#writeLimit * decay, this.#minWriteLimit);
    this.#writeLimit = Math.min(limit, MAX_WRITE_LIMIT);
    this.#lastSampleTime = now;
  }
}
