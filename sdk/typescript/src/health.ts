/**
 * Tells a hung node from a slow request, long before the request's timeout.
 *
 * A request can be slow because of its realm's station or the client's link. So a silent node and
 * the others are all probed, and it is hung only if it loses by far. A single endpoint may be a
 * load balancer: it is probed several times, and competes with itself.
 */

import { setImmediate, setTimeout as sleep } from "node:timers/promises";

/** How long a node may be silent before it is checked, and may then lag the fastest other node. */
const SUSPICION_DELAY_MS = 250;
/** A node may also take this many times as long as the fastest other node. */
const LATENCY_FACTOR = 3;
const CHECK_INTERVAL_MS = 1000;
const CHECK_TIMEOUT_MS = 3000;
/**
 * The probes of a single endpoint. In a rotation over 2, 3 or 5 nodes they reach each, and the next
 * request reaches another node than the last.
 */
const BALANCER_PROBE_COUNT = 6;

/** Resolves if a node answers. */
export type Probe = (signal: AbortSignal) => Promise<void>;

/** The checks of one node. */
export class NodeHealth {
  #lastResponseTime = -Infinity;
  #healthyTime = -Infinity;
  #isChecking = false;
  #hungCount = 0;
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
    // Behind a balancer the hung node may not be this request's, so each repetition gets longer.
    const delayMs = SUSPICION_DELAY_MS * (this.otherProbes.length ? 1 : 1 + this.#hungCount ** 2);
    const timer = setTimeout(() => {
      this.#slowRequests.add(controller);
      if (!this.#isChecking) void this.#runChecks();
    }, uploadMs + delayMs);
    try {
      // undici applies an abort only once the request has a connection.
      const result = await new Promise<T>((resolve, reject) => {
        controller.signal.onabort = () => reject(controller.signal.reason);
        response.then(resolve, reject);
      });
      this.#lastResponseTime = performance.now();
      this.#hungCount = 0;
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
        this.#hungCount++;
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
    const length = this.otherProbes.length ? 1 : BALANCER_PROBE_COUNT;
    const ownAnswers = Array.from({ length }, () => this.sendProbe(signal));
    const waitForOther = async () => {
      await Promise.any([...ownAnswers, ...this.otherProbes.map((probe) => probe(signal))]);
      const latencyMs = performance.now() - startTime;
      await sleep(latencyMs * LATENCY_FACTOR + SUSPICION_DELAY_MS, null, { signal });
      // After a busy event loop, timers run before the responses that have arrived.
      await setImmediate();
      return this.#lastResponseTime < startTime;
    };
    const results = [
      Promise.allSettled(ownAnswers).then(() => false),
      waitForOther(),
      sleep(CHECK_TIMEOUT_MS, false, { signal, ref: false }),
    ];
    return Promise.race(results)
      .catch(() => false)
      .finally(() => controller.abort());
  }
}
