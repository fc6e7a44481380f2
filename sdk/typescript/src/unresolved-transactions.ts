/**
 * Keeps the keyed transactions whose outcome is unknown. A refusal leaves its key free, so the
 * failure of a repetition is final only once no copy of these can commit.
 */

import { hasCode, UnknownOutcomeError } from "./errors.js";
import { fetchFirstTransaction } from "./idempotency.js";
import type { Idempotency } from "./protocol.js";
import { submitSigned } from "./receipts.js";
import type { RealmSession } from "./session.js";
import type { Submission } from "./submission.js";
import type { CommittedTransaction } from "./types.js";

/** Beyond this, the oldest transactions are forgotten, as by a restart. */
const MAX_BYTES = 64 * 1024 * 1024;

export class UnresolvedTransactions {
  readonly #entries = new Map<Submission, Idempotency>();
  #byteCount = 0;

  constructor(readonly session: RealmSession) {}

  addTransaction(idempotency: Idempotency, submission: Submission): void {
    submission.wasUnknown = true;
    this.#entries.set(submission, idempotency);
    this.#byteCount += submission.encoded.length;
    for (const oldest of this.#entries.keys()) {
      if (this.#byteCount <= MAX_BYTES) return;
      this.#removeEntry(oldest);
    }
  }

  /** Forgets the transactions under `key`, which a commit has taken. */
  removeKey({ key }: Idempotency): void {
    for (const [submission, other] of this.#entries) {
      if (other.key === key) this.#removeEntry(submission);
    }
  }

  /**
   * Submits again what earlier calls with `idempotency` have left unknown. Returns the transaction
   * that has committed, or null if none of them ever can. Throws `UnknownOutcomeError` otherwise.
   */
  async resolveEarlierCalls(idempotency: Idempotency): Promise<CommittedTransaction | null> {
    for (const [submission, { key, fingerprint }] of this.#entries) {
      if (key !== idempotency.key || fingerprint !== idempotency.fingerprint) continue;
      const first = await this.#resubmitTransaction(idempotency, submission);
      if (first) {
        this.removeKey(idempotency);
        return first;
      }
      this.#removeEntry(submission);
    }
    return null;
  }

  async #resubmitTransaction(idempotency: Idempotency, submission: Submission) {
    const { session } = this;
    const { station } = session;
    const result = await submitSigned(session, station, [submission], performance.now());
    try {
      const [outcome] = result.outcomes;
      const first = await session.acceptTransaction(
        submission,
        outcome,
        station,
        result.generation,
      );
      return { ...first, is_repeated: true };
    } catch (error) {
      if (error instanceof UnknownOutcomeError) throw error;
      if (!hasCode(error, "duplicate_transaction")) return null;
      const first = await fetchFirstTransaction(session, idempotency).catch(() => null);
      if (first) return first;
      throw new UnknownOutcomeError(submission.eventId, error);
    }
  }

  #removeEntry(submission: Submission): void {
    if (this.#entries.delete(submission)) this.#byteCount -= submission.encoded.length;
  }
}
