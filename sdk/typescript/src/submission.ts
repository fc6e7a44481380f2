/** Signs events, and submits the same bytes until their outcome is known. */

import { isDeepStrictEqual } from "node:util";
import { deflateSync } from "node:zlib";
import type { Backoff } from "./backoff.js";
import { decode, encode, U32 } from "./borsh.js";
import type { Connection } from "./connection.js";
import type { Credential } from "./credential.js";
import { ERROR_CODES, PERMANENT_CODES } from "./error-codes.js";
import {
  ApiError,
  convertParseErrors,
  InvalidResponseError,
  mayHaveBeenProcessed,
  nameOperation,
  RealmlogError,
} from "./errors.js";
import { countBatch, MAX_BATCH_BYTES, measureCost, type SendWindow } from "./flow.js";
import { generateHex } from "./keys.js";
import {
  type Action,
  type Basis,
  computeBodyDigest,
  EVENT,
  type Idempotency,
  linkTransaction,
  OPERATION,
  OPERATION_SUBMISSION,
  OUTCOMES,
  type Receipt,
  SUBMISSION,
} from "./protocol.js";

const MAX_REQUEST_EVENTS = 4096;
const FIRST_RETRYABLE_CODE = 200;
/** A node of 0.3.0 reports `overtaken` as a `version_conflict` with this message. */
const OVERTAKEN_MESSAGE =
  "an earlier attempt committed a later event of this request, and did not commit this one";

/** These only repeat that another operation of the transaction is missing or has failed. */
const EFFECT_RANKS: Record<string, number> = { invalid_transaction: 1, transaction_aborted: 2 };

/** An event before it has a basis and a signature, or a transaction of `operations`. */
export interface Draft {
  circle: string;
  action: Action;
  content: Buffer | null;
  operations?: Draft[];
  idempotency?: Idempotency;
  /** For a `task.*` action, the commit of its claim, which must not be lost at the basis. */
  claimCommit?: number;
  /** The station refuses the event if a later commit has changed what the caller has checked. */
  checkedCommit?: number;
  /** For a keyed transaction, the token that the station has dictated. */
  fenceToken?: string;
  /** The station commits this `member.add` only with the adjacent ones of its invitation. */
  isInvitation?: boolean;
}

/** Returns the token that an expiry dictates for the replacement of a keyed transaction. */
export function findFenceToken(outcome: Outcome): string | undefined {
  if (outcome.type !== "expired") return undefined;
  return /fence token ([0-9a-f]{8})$/.exec(outcome.error.message)?.[1];
}

function createNonce({ checkedCommit, fenceToken, isInvitation }: Draft): string {
  if (fenceToken !== undefined) return Buffer.from("fenc").toString("hex") + fenceToken;
  if (checkedCommit === undefined)
    return isInvitation ? Buffer.from("invt").toString("hex") + generateHex(4) : generateHex(8);
  const nonce = Buffer.alloc(8, "chck");
  nonce.writeUInt32BE(checkedCommit % 2 ** 32, 4);
  return nonce.toString("hex");
}

/** A signed event or transaction. */
export interface Submission {
  eventId: string;
  action: Action;
  encoded: Buffer;
  cost: number;
  /** True once any copy has had an unknown outcome. */
  wasUnknown: boolean;
  transaction?: { id: string; operations: { eventId: string; action: Action }[] };
}

export interface Failure {
  type: "refused" | "expired" | "unknown";
  error: RealmlogError;
}
/** That of a transaction has the `receipts` of all its operations. */
export type Outcome = ({ type: "committed"; receipts?: Receipt[] } & Receipt) | Failure;

/** Raises `minCount` so that consecutive additions of one member share a request and a commit. */
export function extendBatch<T>(
  items: T[],
  minCount: number,
  getAction: (item: T) => Action,
): number {
  let count = minCount;
  for (; count < Math.min(items.length, MAX_REQUEST_EVENTS); count++) {
    const [left, right] = [getAction(items[count - 1]), getAction(items[count])];
    if (left.type !== "member.add" || right.type !== "member.add") break;
    if (!isDeepStrictEqual(left.member, right.member)) break;
  }
  return count;
}

export function countDraftBytes({ content, operations = [] }: Draft): number {
  return operations.reduce((total, item) => total + countDraftBytes(item), content?.length ?? 0);
}

export function measureDraftCost({ content, operations }: Draft): number {
  if (!operations) return measureCost(content);
  return operations.reduce((total, item) => total + measureCost(item.content), 0);
}

function buildEvent(credential: Credential, realm: string, basis: Basis, draft: Draft) {
  const body = draft.content && { salt: generateHex(16), content: draft.content };
  const event = {
    realm,
    circle: draft.circle,
    evidence_id: credential.evidenceId,
    basis,
    nonce: createNonce(draft),
    not_after: null,
    action: draft.action,
    body: body && computeBodyDigest(body),
  };
  return { event, body };
}

export function signDraft(
  credential: Credential,
  realm: string,
  basis: Basis,
  draft: Draft,
): Submission {
  const common = { action: draft.action, cost: measureDraftCost(draft), wasUnknown: false };
  if (!draft.operations) {
    const { event, body } = buildEvent(credential, realm, basis, draft);
    const signed = credential.key.signObject(EVENT, event);
    return {
      eventId: signed.hash,
      encoded: encode(SUBMISSION, { event: signed, body }),
      ...common,
    };
  }
  const fenceToken = draft.idempotency && (draft.fenceToken ?? generateHex(4));
  const items = draft.operations.map((item, index) =>
    buildEvent(credential, realm, basis, index === 0 ? { ...item, fenceToken } : item),
  );
  const events = linkTransaction(
    items.map((item) => item.event),
    draft.idempotency ?? null,
  );
  const signed = events.map((event) => credential.key.signObject(OPERATION, event));
  const encodings = signed.map((event, index) =>
    encode(OPERATION_SUBMISSION, { event, body: items[index].body }),
  );
  const operations = signed.map(({ hash, content }) => ({ eventId: hash, action: content.action }));
  const transaction = { id: events[0].transaction.id, operations };
  return { eventId: signed[0].hash, encoded: Buffer.concat(encodings), transaction, ...common };
}

/** Returns the outcome of a transaction. The station refuses one that is repeated in part. */
function mergeOutcomes(submission: Submission, outcomes: Outcome[]): Outcome {
  const receipts = outcomes.filter((outcome) => outcome.type === "committed");
  const failures = outcomes.filter((outcome) => outcome.type !== "committed");
  if (failures.length === 0) return { ...receipts[0], receipts };
  const unknown = failures.find((failure) => failure.type === "unknown");
  if (unknown) return unknown;
  if (receipts.length > 0) {
    const message = "another copy committed during the answer to this one";
    return { type: "unknown", error: new RealmlogError("timeout", message, true) };
  }
  const transient = failures.find((failure) => failure.error.retryable);
  if (transient) return transient;
  const ranks = failures.map((failure) => EFFECT_RANKS[failure.error.code] ?? 0);
  const index = ranks.indexOf(Math.min(...ranks));
  // Whether the refusal is permanent depends on the action that has failed.
  submission.action = submission.transaction?.operations[index].action ?? submission.action;
  return { type: failures[index].type, error: nameOperation(failures[index].error, index) };
}

function countEvents(submissions: Submission[]): number {
  return submissions.reduce((total, item) => total + (item.transaction?.operations.length ?? 1), 0);
}

/** Returns whether any copy may be in the log or reach it, given the latest outcome. */
export function canStillCommit({ action, wasUnknown }: Submission, latest: Failure): boolean {
  // It can take effect without a commit.
  if (action.type === "message.redact" && latest.error.code === "realm_closed") return true;
  if (latest.type !== "refused") return latest.type === "unknown";
  if (!wasUnknown) return false;
  // The error of a whole request is no verdict on its events.
  if (latest.error instanceof ApiError) return true;
  if (latest.error.code === "version_conflict") {
    return !("expected" in action && typeof action.expected === "number");
  }
  return !PERMANENT_CODES.has(latest.error.code);
}

/** Compresses a large invitation, which cannot be split to fit a proxy's body limit. */
async function sendBatch(connection: Connection, submissions: Submission[]) {
  const body = Buffer.concat([
    encode(U32, countEvents(submissions)),
    ...submissions.map((submission) => submission.encoded),
  ]);
  if (body.length > MAX_BATCH_BYTES && submissions.at(-1)?.action.type === "member.add") {
    const request = { path: "/v1/batch", query: { encoding: "zlib" }, body: deflateSync(body) };
    return connection.sendOnce(request);
  }
  return connection.sendOnce({ path: "/v1/batch", body });
}

async function submitOnce(connection: Connection, submissions: Submission[]): Promise<Outcome[]> {
  try {
    const response = await sendBatch(connection, submissions);
    const outcomes = convertParseErrors("the batch response", () => decode(OUTCOMES, response));
    const eventCount = countEvents(submissions);
    if (outcomes.length !== eventCount) {
      throw new InvalidResponseError(`${outcomes.length} outcomes for ${eventCount} events`);
    }
    const parsed = outcomes.map((outcome): Outcome => {
      if (outcome.type === "committed") return outcome;
      const { type, code, message } = outcome;
      const name = ERROR_CODES[code] ?? `code_${code}`;
      if (type === "unknown" && name === "unknown_realm") {
        // The node has sent this copy nowhere, and the realm may be about to reach it.
        return { type: "refused", error: new RealmlogError(name, message, true) };
      }
      if (name === "version_conflict" && message === OVERTAKEN_MESSAGE) {
        return { type, error: new RealmlogError("overtaken", message, true) };
      }
      // A redaction is `unknown` there, and needs no repetition.
      if (name === "realm_closed")
        return { type: "refused", error: new RealmlogError(name, message) };
      return { type, error: new RealmlogError(name, message, code >= FIRST_RETRYABLE_CODE) };
    });
    let offset = 0;
    return submissions.map((submission) => {
      if (!submission.transaction) return parsed[offset++];
      const start = offset;
      offset += submission.transaction.operations.length;
      return mergeOutcomes(submission, parsed.slice(start, offset));
    });
  } catch (error) {
    if (!(error instanceof RealmlogError)) throw error;
    return distributeError(error, submissions);
  }
}

/** A node that cannot decode a transaction takes the request's other events without it. */
function distributeError(error: RealmlogError, submissions: Submission[]): Failure[] {
  const isUndecodable = error.code === "malformed" && submissions.some((item) => item.transaction);
  const message = "the node could not decode a transaction in the same request";
  return submissions.map(({ transaction }) =>
    isUndecodable && !transaction
      ? { type: "refused", error: new RealmlogError("station_unavailable", message, true) }
      : { type: mayHaveBeenProcessed(error) ? "unknown" : "refused", error },
  );
}

function needsRetry(outcome: Outcome): boolean {
  if (outcome.type === "committed" || outcome.error.code === "closed") return false;
  return outcome.type === "unknown" || outcome.error.retryable;
}

/** Returns whether the next station is still copying, which `retryTimeoutMs` does not limit. */
function isTransferCopying({ action }: Submission, outcome: Outcome): boolean {
  if (action.type !== "realm.transfer" || outcome.type !== "refused") return false;
  return outcome.error.code === "replica_behind";
}

/** Sends the requests of one batch, each when the station's window allows it. */
class Attempts {
  #backoff: Backoff;
  #failure?: RealmlogError;
  #successCount = 0;
  #isCopying = false;

  constructor(
    readonly connection: Connection,
    readonly window: SendWindow,
    readonly queueTime: number,
  ) {
    this.#backoff = connection.startBackoff();
  }

  /** Throws the reason if it is too late to send `chunk`. */
  async submitChunk(chunk: Submission[]): Promise<Outcome[]> {
    const { connection, window } = this;
    const byteCount = chunk.reduce((total, submission) => total + submission.cost, 0);
    let isProbe = false;
    if (this.#failure) {
      await this.#backoff.wait();
      isProbe = await window.waitForRetry(this.#successCount, this.#backoff.deadline);
      // The wait grows with the copy's duration, and can exceed `retryTimeoutMs`.
      if (this.#isCopying) this.#backoff.restartTimeout();
      else if (!isProbe && performance.now() >= this.#backoff.deadline) throw this.#failure;
    }
    await window.reserveSpace(byteCount);
    try {
      if (!this.#failure) {
        window.checkProgress(this.queueTime, connection.getStallTimeoutMs());
        this.#backoff = connection.startBackoff();
      }
      return await this.#sendRequest(chunk, byteCount);
    } finally {
      window.releaseSpace(byteCount);
      if (isProbe) window.endProbe();
    }
  }

  async #sendRequest(chunk: Submission[], byteCount: number): Promise<Outcome[]> {
    const nodeIndex = this.connection.preferredIndex;
    const startTime = performance.now();
    const outcomes = await submitOnce(this.connection, chunk);
    for (const [index, outcome] of outcomes.entries()) {
      chunk[index].wasUnknown ||= outcome.type === "unknown";
    }
    this.#isCopying = outcomes.some((outcome, index) => isTransferCopying(chunk[index], outcome));
    if (this.#isCopying) this.#backoff.restartTimeout();
    const failures = outcomes.filter((outcome) => outcome.type !== "committed");
    const errors = failures.filter(needsRetry).map((failure) => failure.error);
    if (errors.length === chunk.length) this.connection.preferNextNode(nodeIndex);
    const feedback = this.#failure || failures.length < chunk.length ? "success" : "refusal";
    const latencyMs = performance.now() - startTime;
    this.window.recordFeedback(byteCount, latencyMs, errors.length > 0 ? "failure" : feedback);
    this.#failure = errors[0];
    this.#successCount = this.window.successCount;
    return outcomes;
  }
}

/** Returns each event's unverified receipt, or its latest failure within `retryTimeoutMs`. */
export async function submitEvents(
  connection: Connection,
  station: string,
  submissions: Submission[],
  queueTime: number,
): Promise<Outcome[]> {
  const attempts = new Attempts(connection, connection.getFlow(station).window, queueTime);
  const outcomes: Outcome[] = [];
  const pending = [...submissions.keys()];
  try {
    while (pending.length > 0) {
      const costs = pending.map((index) => submissions[index].cost);
      const minCount = countBatch(costs, attempts.window.getBatchBytes());
      const count = extendBatch(pending, minCount, (index) => submissions[index].action);
      const indexes = pending.slice(0, count);
      const latest = await attempts.submitChunk(indexes.map((index) => submissions[index]));
      for (const [chunkIndex, index] of indexes.entries()) outcomes[index] = latest[chunkIndex];
      pending.splice(0, indexes.length, ...indexes.filter((index) => needsRetry(outcomes[index])));
    }
  } catch (error) {
    if (!(error instanceof RealmlogError)) throw error;
    for (const index of pending) outcomes[index] ??= { type: "refused", error };
  }
  return outcomes;
}
