/** The offset of the local clock from the organization's, by which holds are set and judged. */

const MAX_MEASUREMENT_AGE_MS = 10_000;
/**
 * A local clock that is at most this far behind the organization's counts as right. One that is
 * ahead is always corrected, since its holds could exceed a circle's maximum.
 */
const TOLERANCE_MS = 1000;
const MAX_MEASUREMENT_COUNT = 3;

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
    let offsetMs: number | null = null;
    for (let count = 0; count < MAX_MEASUREMENT_COUNT && offsetMs === null; count++) {
      offsetMs = await this.#fetchOffset();
    }
    this.#offsetMs = offsetMs ?? 0;
    this.#measuredAt = Date.now();
  }

  /** Returns `null` if the request took so long that it may hide a clock that is ahead. */
  async #fetchOffset(): Promise<number | null> {
    const sentAt = Date.now();
    const { time } = await this.fetchTime();
    const offsetMs = time - Date.now();
    if (offsetMs < -TOLERANCE_MS && time >= sentAt - TOLERANCE_MS) return null;
    return time >= sentAt && offsetMs <= TOLERANCE_MS ? 0 : offsetMs;
  }
}
