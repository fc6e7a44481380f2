/** Collects one realm's concurrent writes into batches, and replaces events that cannot commit. */

import { setImmediate } from "node:timers/promises";
import type { Backlog } from "./backlog.js";
import { RealmlogError, UnknownOutcomeError } from "./errors.js";
import { countBatch, type StationFlow } from "./flow.js";
import { type Idempotency, MAX_BODY_BYTES } from "./protocol.js";
import { submitSigned } from "./receipts.js";
import type { RealmSession } from "./session.js";
import { isGrantError } from "./signer.js";
import {
  countDraftBytes,
  type Draft,
  extendBatch,
  findFenceToken,
  measureDraftCost,
  type Outcome,
  type Submission,
  signDraft,
} from "./submission.js";
import type { Committed, CommittedTransaction } from "./types.js";
import { UnresolvedTransactions } from "./unresolved-transactions.js";

const MAX_BATCH_EVENTS = 256;
const MAX_CONCURRENT_BATCHES = 8;

interface Write {
  draft: Draft;
  resolve(committed: Committed | CommittedTransaction): void;
  reject(error: unknown): void;
  backlog: Backlog;
  position: number;
  queueTime: number;
}

/** After an unknown outcome, a copy with an outdated grant may still commit. */
function needsReplacement(submission: Submission, outcome: Outcome, wasRenewed: boolean): boolean {
  if (outcome.type !== "refused") return outcome.type === "expired";
  const { error } = outcome;
  if (error.code === "role_newer_than_basis") return true;
  return wasRenewed && isGrantError(error) && !submission.wasUnknown;
}

export function checkBodyLength({ content }: Draft): void {
  if (content && content.length > MAX_BODY_BYTES) {
    throw new RealmlogError(
      "body_too_large",
      `${content.length} body bytes exceed ${MAX_BODY_BYTES}`,
    );
  }
}

function getQueueTime(batch: Write[]): number {
  return batch[batch.length - 1].queueTime;
}

/** Writes that start in one event loop iteration, or behind busy requests, share a request. */
export class Writer {
  readonly unresolvedTransactions: UnresolvedTransactions;
  readonly #queue: Write[] = [];
  #workerCount = 0;

  constructor(readonly session: RealmSession) {
    this.unresolvedTransactions = new UnresolvedTransactions(session);
  }

  commitDraft(draft: Draft): Promise<Committed> {
    return this.#enqueueWrite(draft) as Promise<Committed>;
  }

  commitTransaction(operations: Draft[], idempotency?: Idempotency): Promise<CommittedTransaction> {
    const draft = { ...operations[0], content: null, operations, idempotency };
    return this.#enqueueWrite(draft) as Promise<CommittedTransaction>;
  }

  #enqueueWrite(draft: Draft): Promise<Committed | CommittedTransaction> {
    return new Promise((resolve, reject) => {
      checkBodyLength(draft);
      const length = countDraftBytes(draft);
      const { backlog } = this.#getFlow();
      const position = backlog.admitWrite(length, /^(message|record)\./.test(draft.action.type));
      this.#queue.push({ draft, resolve, reject, backlog, position, queueTime: performance.now() });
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
      for (const { backlog, draft } of batch) backlog.releaseWrite(countDraftBytes(draft));
    }
    this.#workerCount--;
  }

  #takeBatch(): Write[] {
    const costs = this.#queue
      .slice(0, MAX_BATCH_EVENTS)
      .map(({ draft }) => measureDraftCost(draft));
    const minCount = countBatch(costs, this.#getFlow().window.getBatchBytes());
    const count = extendBatch(this.#queue, minCount, (write) => write.draft.action);
    return this.#queue.splice(0, count);
  }

  #getFlow(): StationFlow {
    return this.session.connection.getFlow(this.session.station);
  }

  async #commitBatch(batch: Write[]): Promise<void> {
    const { connection } = this.session;
    this.#getFlow().window.checkProgress(getQueueTime(batch), connection.getStallTimeoutMs());
    const backoff = connection.startBackoff();
    let submitTime = performance.now();
    let replaced = await this.#signAndSubmit(batch, true);
    while (replaced.length > 0) {
      // The copy for a transfer can outlast the event's basis.
      const hasTransfer = replaced.some((write) => write.draft.action.type === "realm.transfer");
      if (hasTransfer && performance.now() - submitTime > backoff.timeoutMs) {
        backoff.restartTimeout();
      }
      const canReplace = await backoff.wait();
      await this.session.getHead();
      submitTime = performance.now();
      replaced = await this.#signAndSubmit(replaced, canReplace);
    }
  }

  /** Settles the writes of `batch`, except those to sign again, which it returns. */
  async #signAndSubmit(batch: Write[], canReplace: boolean): Promise<Write[]> {
    const failures = await this.session.waitForVersions(batch.map((write) => write.draft));
    const basis = await this.session.getBasis();
    const { signer, realmId, station } = this.session;
    const credential = signer.getCredential();
    const signed = batch.flatMap((write, index) => {
      try {
        if (failures[index]) throw failures[index];
        const draft = this.session.decodeDraft(write.draft, basis);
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
    const { outcomes, generation } = await submitSigned(
      this.session,
      station,
      submissions,
      getQueueTime(batch),
    );
    const errors = outcomes.flatMap((outcome) => (outcome.type === "refused" ? outcome.error : []));
    const wasRenewed = await signer.waitForRenewal(credential, errors.find(isGrantError));
    const replaced = [];
    for (const [index, { write, submission }] of signed.entries()) {
      if (canReplace && needsReplacement(submission, outcomes[index], wasRenewed)) {
        if (write.draft.idempotency) {
          write.draft.fenceToken = findFenceToken(outcomes[index]) ?? write.draft.fenceToken;
        }
        replaced.push(write);
      } else {
        const result: Promise<Committed | CommittedTransaction> = submission.transaction
          ? this.session.acceptTransaction(submission, outcomes[index], station, generation)
          : this.session.acceptOutcome(submission, outcomes[index], station, generation);
        if (outcomes[index].type === "committed")
          write.backlog.recordCommit(write.position, write.queueTime);
        await result.then(write.resolve, (error) => {
          if (write.draft.idempotency && error instanceof UnknownOutcomeError) {
            this.unresolvedTransactions.addTransaction(write.draft.idempotency, submission);
          }
          write.reject(error);
        });
      }
    }
    return replaced;
  }
}
