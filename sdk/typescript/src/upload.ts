/** Estimates how long a request's body takes to reach a node. */

const MAX_BYTES_PER_SECOND = 256 << 10;
const MIN_BYTES_PER_SECOND = 16 << 10;
/** The time of a smaller request says little about the link. */
const MIN_SAMPLE_BYTES = 32 << 10;

/** A rate that the link is assumed to exceed. */
export class UploadRate {
  #bytesPerSecond = MAX_BYTES_PER_SECOND;

  estimateMs(byteCount: number): number {
    return Math.ceil((byteCount * 1000) / this.#bytesPerSecond);
  }

  /** Assumes half of the rate that a request had. One that timed out had at most this rate. */
  recordRequest(byteCount: number, durationMs: number): void {
    if (byteCount < MIN_SAMPLE_BYTES) return;
    const rate = Math.max((byteCount * 1000) / durationMs / 2, MIN_BYTES_PER_SECOND);
    this.#bytesPerSecond = Math.min(rate, MAX_BYTES_PER_SECOND);
  }
}
