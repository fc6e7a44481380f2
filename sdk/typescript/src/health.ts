/**
 * Tells a hung node from a slow request, long before the request's timeout.
 *
 * A request can be slow because of its realm's station or the client's link. So a silent node and
 * the others are all probed, and it is hung only if it loses by far.
 */

import { setImmediate, setTimeout as sleep } from "node:timers/promises";

/** How long a node may be silent before it is checked, and may then lag the fastest other node. */
const SUSPICION_DELAY_MS = 250;
/** A node may also take this many times as long as the fastest other node. */
const LATENCY_FACTOR = 3;
const CHECK_INTERVAL_MS = 1000;
const CHECK_TIMEOUT_MS = 3000;

/** Resolves if a node answers. */
export type Probe = (signal: AbortSignal) => Promise<void>;

/** The checks of one node. */
export class NodeHealth {
  #lastResponseTime = -Infinity;
  #healthyTime = -Infinity;
  #isChecking = false;
  /** The requests that have waited long enough to be aborted. */
  readonly #slowRequests = new Set<AbortController>();

  constructor(
    readonly sendProbe: Probe,
    readonly otherProbes: Probe[],
  ) {}

  /** Awaits `response`, and aborts it with `controller` if the node is found hung meanwhile. */
  async watchRequest<T>(
    response: Promise<T>,
    controller: AbortController,
    uploadMs: number,
  ): Promise<T> {
    const timer = setTimeout(() => {
      this.#slowRequests.add(controller);
      if (!this.#isChecking && this.otherProbes.length > 0) void this.#runChecks();
    }, uploadMs + SUSPICION_DELAY_MS);
    try {
      const result = await response;
      this.#lastResponseTime = performance.now();
      return result;
    } finally {
      clearTimeout(timer);
      this.#slowRequests.delete(controller);
    }
  }

  async #runChecks(): Promise<void> {
    this.#isChecking = true;
    while (this.#slowRequests.size > 0) {
      const checkTime = Math.max(
        this.#healthyTime + CHECK_INTERVAL_MS,
        this.#lastResponseTime + SUSPICION_DELAY_MS,
      );
      if (checkTime > performance.now()) {
        await sleep(checkTime - performance.now(), null, { ref: false });
      } else if (await this.#isHung()) {
        const reason = new Error("the node is silent while another answers");
        for (const controller of this.#slowRequests) controller.abort(reason);
        this.#slowRequests.clear();
      } else {
        this.#healthyTime = performance.now();
      }
    }
    this.#isChecking = false;
  }

  async #isHung(): Promise<boolean> {
    const startTime = performance.now();
    const controller = new AbortController();
    const { signal } = controller;
    const waitForOther = async () => {
      await Promise.any(this.otherProbes.map((sendProbe) => sendProbe(signal)));
      const latencyMs = performance.now() - startTime;
      await sleep(latencyMs * LATENCY_FACTOR + SUSPICION_DELAY_MS, null, { signal });
      // After a busy event loop, timers run before the responses that have arrived.
      await setImmediate();
      return this.#lastResponseTime < startTime;
    };
    const results = [
      this.sendProbe(signal).then(() => false),
      waitForOther(),
      sleep(CHECK_TIMEOUT_MS, false, { signal, ref: false }),
    ];
    return Promise.race(results)
      .catch(() => false)
      .finally(() => controller.abort());
  }
}
