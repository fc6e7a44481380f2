/** Signs events, and submits the same bytes until their outcome is known. */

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
  /** True once any copy has had an unknown outcome. */
  wasUnknown: boolean;
}

interface Failure {
  type: "refused" | "expired" | "unknown";
  error: RealmlogError;
}
export type Outcome = ({ type: "committed" } & Receipt) | Failure;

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
  return { eventId: event.hash, action, encoded, wasUnknown: false };
}

/** Returns whether any copy may be in the log or reach it, given the latest outcome. */
export function canStillCommit({ action, wasUnknown }: Submission, latest: Failure): boolean {
  if (latest.type !== "refused") return latest.type === "unknown";
  if (!wasUnknown) return false;
  if (latest.error.code === "version_conflict") {
    return !("expected" in action && typeof action.expected === "number");
  }
  return !PERMANENT_CODES.has(latest.error.code);
}

async function submitOnce(connection: Connection, submissions: Submission[]): Promise<Outcome[]> {
  const body = Buffer.concat([
    encode(U32, submissions.length),
    ...submissions.map((submission) => submission.encoded),
  ]);
  try {
    const response = await connection.sendOnce({ path: "/v1/batch", body });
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
      return { type, error: new RealmlogError(name, message, code >= FIRST_RETRYABLE_CODE) };
    });
  } catch (error) {
    if (!(error instanceof RealmlogError)) throw error;
    const wasRejected = error instanceof ApiError && error.status < 500;
    const wasNotSent = error instanceof TransportError && !error.wasSent;
    return submissions.map(() => ({
      type: wasRejected || wasNotSent ? "refused" : "unknown",
      error,
    }));
  }
}

function needsRetry(outcome: Outcome): boolean {
  if (outcome.type === "committed" || outcome.error.code === "closed") return false;
  return outcome.type === "unknown" || outcome.error.retryable;
}

/** Returns each event's unverified receipt, or its latest failure within `retryTimeoutMs`. */
export async function submitEvents(
  connection: Connection,
  submissions: Submission[],
): Promise<Outcome[]> {
  const outcomes: Outcome[] = [];
  const backoff = connection.startBackoff();
  let pending = [...submissions.keys()];
  do {
    const nodeIndex = connection.preferredIndex;
    const copies = pending.map((index) => submissions[index]);
    for (const [copyIndex, outcome] of (await submitOnce(connection, copies)).entries()) {
      outcomes[pending[copyIndex]] = outcome;
      copies[copyIndex].wasUnknown ||= outcome.type === "unknown";
    }
    pending = pending.filter((index) => needsRetry(outcomes[index]));
    if (pending.length === copies.length) connection.preferNextNode(nodeIndex);
  } while (pending.length > 0 && (await backoff.wait()));
  return outcomes;
}
