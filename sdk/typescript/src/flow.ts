/** Flow control for the writes to one station. docs/sdks.md states the rules. */

import { Backlog } from "./backlog.js";
import { RealmlogError } from "./errors.js";

/** What an event counts for beside its body. It covers the header and the receipt. */
const EVENT_OVERHEAD_BYTES = 1024;
/** Batches stay below nginx's default `client_max_body_size` of 1 MiB. */
export const MAX_BATCH_BYTES = 1_000_000;
const MIN_WINDOW_BYTES = 64 << 10;
const INITIAL_WINDOW_BYTES = 256 << 10;
const MAX_WINDOW_BYTES = 16 << 20;
/** A request that takes this much longer than the fastest one shrinks the window. */
const TARGET_QUEUE_DELAY_MS = 500;
const MIN_PROBE_DELAY_MS = 10;
const MAX_PROBE_DELAY_MS = 2000;
/** A probe waits for the duration of the outage, divided by this value. */
const PROBE_DELAY_DIVISOR = 10;
/** A failure this long after the previous one starts a new outage. */
const MAX_FAILURE_GAP_MS = 15_000;

/** A refusal may not have come from the station. After a failure, some event is sent again. */
export type Feedback = "success" | "refusal" | "failure";

export function measureCost(content: Buffer | null): number {
  return EVENT_OVERHEAD_BYTES + (content?.length ?? 0);
}

/** Returns the length of the longest prefix within `maxBytes`, and at least 1. */
export function countBatch(costs: number[], maxBytes: number): number {
  let byteCount = 0;
  const index = costs.findIndex((cost) => {
    byteCount += cost;
    return byteCount > maxBytes;
  });
  return index < 0 ? costs.length : Math.max(index, 1);
}

/** Bounds the bytes in flight by the latency that they cause, and paces retries. */
export class SendWindow {
  successCount = 0;
  #size = INITIAL_WINDOW_BYTES;
  #inFlightBytes = 0;
  #baseLatencyMs = Infinity;
  #lastAnswerTime = performance.now();
  #outageStartTime = -Infinity;
  #lastFailureTime = -Infinity;
  #nextProbeTime = -Infinity;
  #hasProbe = false;
  readonly #spaceWaiters: { byteCount: number; resolve(): void }[] = [];
  readonly #retryWaiters = new Set<() => void>();

  /** Half of the window keeps two requests in flight. */
  getBatchBytes(): number {
    return Math.min(this.#size / 2, MAX_BATCH_BYTES);
  }

  /** Throws if nothing has been answered for `timeoutMs` while a write has waited. */
  checkProgress(queueTime: number, timeoutMs: number): void {
    const waitMs = performance.now() - Math.max(this.#lastAnswerTime, queueTime);
    if (waitMs < timeoutMs) return;
    const reason = `no earlier write was answered for ${Math.round(waitMs)} ms`;
    throw new RealmlogError(
      "station_unavailable",
      `the event was not sent, because ${reason}`,
      true,
    );
  }

  /** Waits until the window is not full. A request may exceed the space that is left. */
  reserveSpace(byteCount: number): Promise<void> {
    return new Promise((resolve) => {
      this.#spaceWaiters.push({ byteCount, resolve });
      this.releaseSpace(0);
    });
  }

  releaseSpace(byteCount: number): void {
    this.#inFlightBytes -= byteCount;
    while (this.#inFlightBytes < this.#size) {
      const waiter = this.#spaceWaiters.shift();
      if (!waiter) return;
      this.#inFlightBytes += waiter.byteCount;
      waiter.resolve();
    }
  }

  /**
   * Waits for a success after `successCount`, the deadline, or the turn to be the only probe.
   * Returns whether the caller is that probe, and so has to call `endProbe`.
   */
  async waitForRetry(successCount: number, deadline: number): Promise<boolean> {
    while (this.successCount === successCount && performance.now() < deadline) {
      const delayMs = this.#nextProbeTime - performance.now();
      if (!this.#hasProbe && delayMs <= 0) {
        this.#hasProbe = true;
        return true;
      }
      await this.#waitForChange(
        Math.min(deadline - performance.now(), this.#hasProbe ? MAX_PROBE_DELAY_MS : delayMs),
      );
    }
    return false;
  }

  endProbe(): void {
    this.#hasProbe = false;
    this.#wakeRetries();
  }

  recordFeedback(byteCount: number, latencyMs: number, feedback: Feedback): void {
    this.#resizeWindow(byteCount, latencyMs, feedback);
    if (feedback === "failure") this.#recordFailure(performance.now());
    else this.#lastAnswerTime = performance.now();
    if (feedback !== "success") return;
    this.successCount++;
    this.#lastFailureTime = this.#nextProbeTime = -Infinity;
    this.#wakeRetries();
  }

  #recordFailure(now: number): void {
    if (now - this.#lastFailureTime >= MAX_FAILURE_GAP_MS) this.#outageStartTime = now;
    this.#lastFailureTime = now;
    if (this.#nextProbeTime > now) return;
    const delayMs = Math.max(
      (now - this.#outageStartTime) / PROBE_DELAY_DIVISOR,
      MIN_PROBE_DELAY_MS,
    );
    this.#nextProbeTime = now + Math.min(delayMs, MAX_PROBE_DELAY_MS);
  }

  #waitForChange(timeoutMs: number): Promise<void> {
    return new Promise((resolve) => {
      const wake = () => {
        clearTimeout(timer);
        this.#retryWaiters.delete(wake);
        resolve();
      };
      const timer = setTimeout(wake, timeoutMs);
      this.#retryWaiters.add(wake);
    });
  }

  #wakeRetries(): void {
    for (const wake of this.#retryWaiters) wake();
  }

  /** Per round trip, a window in use doubles while it is fast and halves while it is slow. */
  #resizeWindow(byteCount: number, latencyMs: number, feedback: Feedback): void {
    let size = this.#size;
    // The smallest window queues nothing, so its latency is that of the path.
    if (feedback === "success" && (size === MIN_WINDOW_BYTES || latencyMs < this.#baseLatencyMs)) {
      this.#baseLatencyMs = latencyMs;
    }
    if (feedback === "failure") size -= byteCount;
    else if (latencyMs > this.#baseLatencyMs + TARGET_QUEUE_DELAY_MS) size -= byteCount / 2;
    else if (this.#inFlightBytes >= size / 4) size += Math.min(byteCount, size);
    this.#size = Math.max(MIN_WINDOW_BYTES, Math.min(size, MAX_WINDOW_BYTES));
  }
}

/** Each station has its own, so that a stalled station holds up no other. */
export class StationFlow {
  readonly backlog = new Backlog();
  readonly window = new SendWindow();
}
