/** Hashes idempotency keys and requests as all SDKs do, and finds the first use of a key. */

import { decode } from "./borsh.js";
import {
  convertParseErrors,
  hasCode,
  isRetryable,
  nameOperation,
  RealmlogError,
  UnknownOutcomeError,
} from "./errors.js";
import { encodeText } from "./names.js";
import {
  computeHash,
  IDEMPOTENT_BYTES,
  IDEMPOTENT_OPERATIONS,
  type Idempotency,
  type OperationDescription,
  RECEIPT,
} from "./protocol.js";
import type { RealmSession } from "./session.js";
import type { CommittedTransaction } from "./types.js";

const MAX_KEY_BYTES = 256;
const [KEY_TAG, OPERATIONS_TAG, FUNCTION_TAG] = [0, 1, 2];

interface KeyResponse {
  transaction: {
    id: string;
    fingerprint: string;
    operations: { event_id: string; receipt: string }[];
  } | null;
}

/** Concurrent callers share one request, and a failed request is not reused. */
async function getSecret(session: RealmSession): Promise<string> {
  const { connection, signer } = session;
  const { evidenceId } = signer.getCredential();
  if (session.idempotencySecret?.[0] !== evidenceId) {
    const request = { path: "/v1/idempotency-secret" };
    session.idempotencySecret = [evidenceId, signer.fetchJson(connection, request)];
  }
  try {
    return (await session.idempotencySecret[1]).secret;
  } catch (error) {
    session.idempotencySecret = undefined;
    throw hasCode(error, "not_found") ? buildUpgradeError() : error;
  }
}

/** Returns the error for a node of 0.3.0, which lacks the routes and cannot decode the events. */
export function buildUpgradeError(): RealmlogError {
  const message = "the node supports no transactions; its organization must upgrade all nodes";
  return new RealmlogError("upgrade_required", message);
}

/**
 * Returns the first transaction if `error` has refused a repetition of it. A station applies quotas
 * and the order of a request before it looks at the key.
 */
export async function resolveRefusal(
  session: RealmSession,
  idempotency: Idempotency,
  error: unknown,
): Promise<CommittedTransaction | null> {
  // A refusal after an unanswered attempt is an unknown outcome.
  const isUnknown = error instanceof UnknownOutcomeError;
  const refusal = isUnknown ? error.cause : error;
  if (!(refusal instanceof RealmlogError) || refusal.operationIndex === undefined) return null;
  const { code, retryable } = refusal;
  if (retryable || code === "idempotency_conflict" || code === "upgrade_required") return null;
  return fetchFirstTransaction(session, idempotency).catch((failure) => {
    // A failed lookup must not hide that the transaction has or may have committed.
    const isRelevant = isRetryable(failure) || hasCode(failure, "idempotency_conflict");
    if (isRelevant && !isUnknown && code !== "duplicate_transaction") throw failure;
    return null;
  });
}

/** Returns the hash under which the signer's events name `key` in the realm `scope`. */
export async function hashIdempotencyKey(
  session: RealmSession,
  key: string,
  scope = session.realmId,
): Promise<string> {
  const content = encodeText("the idempotency key", key);
  if (content.length < 1 || content.length > MAX_KEY_BYTES) {
    const message = `the idempotency key has ${content.length} bytes, expected 1 to ${MAX_KEY_BYTES}`;
    throw new RealmlogError("invalid_request", message);
  }
  const secret = await getSecret(session);
  return computeHash(IDEMPOTENT_BYTES, { secret, tag: KEY_TAG, scope, content });
}

/** A retry by a name that has passed to a successor realm must not take effect twice. */
async function checkPredecessors(session: RealmSession, key: string): Promise<void> {
  for (const realmId of session.predecessorIds) {
    const hash = await hashIdempotencyKey(session, key, realmId);
    const path = `/v1/realms/${realmId}/idempotency-keys/${hash}/local-use`;
    const use = await session.signer.fetchJson<{ is_used: boolean }>(session.connection, { path });
    if (use.is_used) {
      const message = `the request with this idempotency key has committed in realm ${realmId}`;
      throw new RealmlogError("idempotency_conflict", `${message}, which this realm continues`);
    }
  }
}

/** `content` describes the operations, or is the caller's description of a function. */
export async function buildIdempotency(
  session: RealmSession,
  idempotencyKey: string,
  content: OperationDescription[] | Buffer,
): Promise<Idempotency> {
  const key = await hashIdempotencyKey(session, idempotencyKey);
  await checkPredecessors(session, idempotencyKey);
  const fields = { secret: await getSecret(session), scope: key };
  try {
    const fingerprint = Array.isArray(content)
      ? computeHash(IDEMPOTENT_OPERATIONS, { ...fields, tag: OPERATIONS_TAG, content })
      : computeHash(IDEMPOTENT_BYTES, { ...fields, tag: FUNCTION_TAG, content });
    return { key, fingerprint };
  } catch (error) {
    throw new RealmlogError("invalid_request", `cannot encode the operations: ${error}`);
  }
}

/** Returns the transaction that holds the key at the station's head. */
export async function fetchFirstTransaction(
  session: RealmSession,
  { key, fingerprint }: Idempotency,
): Promise<CommittedTransaction | null> {
  const { head, transaction } = await session.fetchJson<KeyResponse>(`/idempotency-keys/${key}`);
  if (transaction === null) return null;
  if (transaction.fingerprint !== fingerprint) {
    const message = "the idempotency key was used for other content";
    throw nameOperation(new RealmlogError("idempotency_conflict", message), 0);
  }
  const operations = [];
  for (const item of transaction.operations) {
    const parseReceipt = () => decode(RECEIPT, Buffer.from(item.receipt, "base64"));
    const receipt = convertParseErrors("a receipt", parseReceipt);
    operations.push(
      await session.verifyReceipt(item.event_id, receipt, head.station, head.generation),
    );
  }
  return { id: transaction.id, operations, is_repeated: true };
}
