/** Signs events, and submits the same bytes until their outcome is known. */

import { isDeepStrictEqual } from "node:util";
import { deflateSync } from "node:zlib";
import type { Backoff } from "./backoff.js";
import { decode, encode, U32 } from "./borsh.js";
import type { Connection } from "./connection.js";
import type { Credential } from "./credential.js";
import { ERROR_CODES } from "./error-codes.js";
import {
  ApiError,
  convertParseErrors,
  InvalidResponseError,
  RealmlogError,
  TransportError,
} from "./errors.js";
import { countBatch, MAX_BATCH_BYTES, measureCost, type SendWindow } from "./flow.js";
import { generateHex } from "./keys.js";
import {
  type Action,
  type Basis,
  computeBodyDigest,
  EVENT,
  OUTCOMES,
  type Receipt,
  SUBMISSION,
} from "./protocol.js";

const MAX_REQUEST_EVENTS = 4096;
const FIRST_RETRYABLE_CODE = 200;
/** Refusals that also hold for a delayed copy. The codes of rule Vn are 10n to 10n + 9. */
const PERMANENT_CODES = new Set([
  "realm_closed",
  "body_mismatch",
  ...Object.entries(ERROR_CODES)
    .filter(([number]) => [1, 2, 3, 8].includes(Math.floor(Number(number) / 10)))
    .map(([, code]) => code),
]);

/** An event before it has a basis and a signature. */
export interface Draft {
  circle: string;
  action: Action;
  content: Buffer | null;
}

/** A signed event. */
export interface Submission {
  eventId: string;
  action: Action;
  encoded: Buffer;
  cost: number;
  /** True once any copy has had an unknown outcome. */
  wasUnknown: boolean;
}

interface Failure {
  type: "refused" | "expired" | "unknown";
  error: RealmlogError;
}
export type Outcome = ({ type: "committed" } & Receipt) | Failure;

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

export function signDraft(
  credential: Credential,
  realm: string,
  basis: Basis,
  { circle, action, content }: Draft,
): Submission {
  const body = content && { salt: generateHex(16), content };
  const event = credential.key.signObject(EVENT, {
    realm,
    circle,
    evidence_id: credential.evidenceId,
    basis,
    nonce: generateHex(8),
    not_after: null,
    action,
    body: body && computeBodyDigest(body),
  });
  const encoded = encode(SUBMISSION, { event, body });
  return { eventId: event.hash, action, encoded, cost: measureCost(content), wasUnknown: false };
}

/** Returns whether any copy may be in the log or reach it, given the latest outcome. */
export function canStillCommit({ action, wasUnknown }: Submission, latest: Failure): boolean {
  // It can take effect without a commit.
  if (action.type === "message.redact" && latest.error.code === "realm_closed") return true;
  if (latest.type !== "refused") return latest.type === "unknown";
  if (!wasUnknown) return false;
  if (latest.error.code === "version_conflict") {
    return !("expected" in action && typeof action.expected === "number");
  }
  return !PERMANENT_CODES.has(latest.error.code);
}

/** Returns whether a node may have acted on the request that failed with `error`. */
export function mayHaveBeenProcessed(error: RealmlogError): boolean {
  if (error instanceof ApiError) return error.status >= 500;
  return !(error instanceof TransportError) || error.wasSent;
}

/** Compresses a large invitation, which cannot be split to fit a proxy's body limit. */
async function sendBatch(connection: Connection, submissions: Submission[]) {
  const body = Buffer.concat([
    encode(U32, submissions.length),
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
    if (outcomes.length !== submissions.length) {
      throw new InvalidResponseError(
        `${outcomes.length} outcomes for ${submissions.length} events`,
      );
    }
    return outcomes.map((outcome) => {
      if (outcome.type === "committed") return outcome;
      const { type, code, message } = outcome;
      const name = ERROR_CODES[code] ?? `code_${code}`;
      if (type === "unknown" && name === "unknown_realm") {
        // The node has sent this copy nowhere, and the realm may be about to reach it.
        return { type: "refused", error: new RealmlogError(name, message, true) };
      }
      return { type, error: new RealmlogError(name, message, code >= FIRST_RETRYABLE_CODE) };
    });
  } catch (error) {
    if (!(error instanceof RealmlogError)) throw error;
    const type = mayHaveBeenProcessed(error) ? "unknown" : "refused";
    return submissions.map(() => ({ type, error }));
  }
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
      if (!isProbe && performance.now() >= this.#backoff.deadline) throw this.#failure;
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
      if (isTransferCopying(chunk[index], outcome)) this.#backoff.restartTimeout();
    }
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
