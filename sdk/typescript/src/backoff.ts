/** Retry delays. */

import { setTimeout as sleep } from "node:timers/promises";
import { isRetryable } from "./errors.js";

const MIN_DELAY_MS = 5;
const MAX_DELAY_MS = 400;

/** Exponential backoff with jitter, for at most `timeoutMs`. */
export class Backoff {
  deadline: number;
  #delayMs = MIN_DELAY_MS;

  constructor(readonly timeoutMs: number) {
    this.deadline = performance.now() + timeoutMs;
  }

  restartTimeout(): void {
    this.deadline = performance.now() + this.timeoutMs;
  }

  hasTimedOut(): boolean {
    return performance.now() >= this.deadline;
  }

  /** Sleeps before the next attempt. Returns false at once if the timeout has passed. */
  async wait(): Promise<boolean> {
    if (this.hasTimedOut()) return false;
    await sleep((this.#delayMs * (1 + Math.random())) / 2);
    this.#delayMs = Math.min(this.#delayMs * 2, MAX_DELAY_MS);
    return true;
  }

  /** Sleeps before the next attempt, or throws `error` if there should be none. */
  async waitOrThrow(error: unknown): Promise<void> {
    if (!(isRetryable(error) && (await this.wait()))) throw error;
  }
}
