/** The offset of the local clock from the organization's, by which holds are set and judged. */

import { RealmlogError } from "./errors.js";

const MAX_MEASUREMENT_AGE_MS = 10_000;
/** A local clock that is this close to the organization's counts as right. */
const TOLERANCE_MS = 1000;

export class OrganizationClock {
  #offsetMs = 0;
  #measuredAt = 0;
  #measurement?: Promise<void>;

  /** `fetchTime` reads `/v1/time`. */
  constructor(readonly fetchTime: () => Promise<{ time: number }>) {}

  /** Returns the corrected local time. A step of the local clock causes a new measurement. */
  async getTime(): Promise<number> {
    const ageMs = Date.now() - this.#measuredAt;
    if (ageMs < 0 || ageMs > MAX_MEASUREMENT_AGE_MS) {
      // Concurrent callers share one request.
      this.#measurement ??= this.#measureOffset().finally(() => {
        this.#measurement = undefined;
      });
      await this.#measurement;
    }
    return Date.now() + this.#offsetMs;
  }

  async #measureOffset(): Promise<void> {
    const sentAt = Date.now();
    const { time } = await this.fetchTime().catch((error) => {
      // The station reports no time, or a node of an earlier release lacks the route.
      if (error instanceof RealmlogError && error.code === "not_found") return { time: sentAt };
      throw error;
    });
    this.#measuredAt = Date.now();
    const isRight = sentAt - TOLERANCE_MS <= time && time <= this.#measuredAt + TOLERANCE_MS;
    this.#offsetMs = isRight ? 0 : time - this.#measuredAt;
  }
}
