/** Collects one realm's concurrent writes into batches, and replaces events that cannot commit. */

import { setImmediate } from "node:timers/promises";
import { RealmlogError } from "./errors.js";
import { MAX_BODY_BYTES } from "./protocol.js";
import type { RealmSession } from "./session.js";
import { isGrantError } from "./signer.js";
import {
  type Draft,
  type Outcome,
  type Submission,
  signDraft,
  submitEvents,
} from "./submission.js";
import type { Committed } from "./types.js";

const MAX_BATCH_EVENTS = 256;
/** Batches stay below nginx's default `client_max_body_size` of 1 MiB. */
const MAX_BATCH_BYTES = 1_000_000;
const EVENT_OVERHEAD_BYTES = 512;
const MAX_CONCURRENT_BATCHES = 8;
const MAX_QUEUED_WRITES = 100_000;

interface Write {
  draft: Draft;
  resolve(committed: Committed): void;
  reject(error: unknown): void;
}

/** After an unknown outcome, only `expired` permits a second signature. */
function needsReplacement(submission: Submission, outcome: Outcome, wasRenewed: boolean): boolean {
  if (outcome.type !== "refused") return outcome.type === "expired";
  const { error } = outcome;
  const isOutdated = error.code === "role_newer_than_basis" || (wasRenewed && isGrantError(error));
  return isOutdated && !submission.wasUnknown;
}

/** Writes that start in one event loop iteration, or behind busy requests, share a request. */
export class Writer {
  readonly #queue: Write[] = [];
  #workerCount = 0;

  constructor(readonly session: RealmSession) {}

  commitDraft(draft: Draft): Promise<Committed> {
    return new Promise((resolve, reject) => {
      const length = draft.content?.length ?? 0;
      if (length > MAX_BODY_BYTES) {
        throw new RealmlogError("body_too_large", `${length} body bytes exceed ${MAX_BODY_BYTES}`);
      }
      if (this.#queue.length >= MAX_QUEUED_WRITES) {
        throw new RealmlogError("overloaded", `${MAX_QUEUED_WRITES} writes are queued`, true);
      }
      this.#queue.push({ draft, resolve, reject });
      if (this.#workerCount < MAX_CONCURRENT_BATCHES) void this.#drainQueue();
    });
  }

  async #drainQueue(): Promise<void> {
    this.#workerCount++;
    await setImmediate();
    while (this.#queue.length > 0) {
      const batch = this.#takeBatch();
      try {
        await this.#commitBatch(batch);
      } catch (error) {
        for (const write of batch) write.reject(error);
      }
    }
    this.#workerCount--;
  }

  #takeBatch(): Write[] {
    const maxCount = Math.min(this.#queue.length, MAX_BATCH_EVENTS);
    let count = 0;
    for (let byteCount = 0; count < maxCount; count++) {
      byteCount += (this.#queue[count].draft.content?.length ?? 0) + EVENT_OVERHEAD_BYTES;
      if (count > 0 && byteCount > MAX_BATCH_BYTES) break;
    }
    return this.#queue.splice(0, count);
  }

  async #commitBatch(batch: Write[]): Promise<void> {
    const backoff = this.session.connection.startBackoff();
    let replaced = await this.#signAndSubmit(batch, true);
    while (replaced.length > 0) {
      const canReplace = await backoff.wait();
      await this.session.getHead();
      replaced = await this.#signAndSubmit(replaced, canReplace);
    }
  }

  /** Settles the writes of `batch`, except those to sign again, which it returns. */
  async #signAndSubmit(batch: Write[], canReplace: boolean): Promise<Write[]> {
    const basis = await this.session.getBasis(batch.map((write) => write.draft));
    const { connection, signer, realmId, station } = this.session;
    const credential = signer.getCredential();
    const signed = batch.flatMap((write) => {
      try {
        const draft = this.session.decodeDraft(write.draft);
        return { write, submission: signDraft(credential, realmId, basis, draft) };
      } catch (error) {
        const message = `cannot encode the action: ${error}`;
        write.reject(
          error instanceof RealmlogError ? error : new RealmlogError("invalid_request", message),
        );
        return [];
      }
    });
    if (signed.length === 0) return [];
    const submissions = signed.map((item) => item.submission);
    const outcomes = await submitEvents(connection, submissions);
    const errors = outcomes.flatMap((outcome) => (outcome.type === "refused" ? outcome.error : []));
    const wasRenewed = await signer.waitForRenewal(credential, errors.find(isGrantError));
    const replaced = [];
    for (const [index, { write, submission }] of signed.entries()) {
      if (canReplace && needsReplacement(submission, outcomes[index], wasRenewed)) {
        replaced.push(write);
      } else {
        const result = this.session.acceptOutcome(submission, outcomes[index], station);
        await result.then(write.resolve, write.reject);
      }
    }
    return replaced;
  }
}
