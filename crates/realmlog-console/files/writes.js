// Signs events with this browser's key and submits them.

import { getJson, postJson, sleep } from "./api.js";
import { Buffer, EVENT, PERMANENT_CODES, RECORD_BODY, RECORD_KEY, computeBodyDigest, computeHash, decode, defineSigned, encode } from "./sdk.js";
import { generateKey, getSigner, signObject } from "./session.js";

const RETRY_INTERVAL_MS = 1000;
const ENTRIES_PER_COMMIT = 4096;
const TOO_MANY_REQUESTS = 429;
/** A browser can repeat a POST without telling the page. This nonce makes the refusal of a put hold for the other copy. */
const FENCE_NONCE_PREFIX = Buffer.from("fenc").toString("hex");

function generateHex(byteCount) {
  return Buffer.from(crypto.getRandomValues(new Uint8Array(byteCount))).toString("hex");
}

async function signRequest(realm, circle, action, content) {
  const { commit_number, state_digest } = await getJson(`realms/${realm}/head`);
  const salt = generateHex(16);
  const event = await signObject(EVENT, {
    realm,
    circle,
    evidence_id: getSigner().evidenceId,
    basis: { commit_number, state_digest },
    nonce: action.type === "record.put" ? FENCE_NONCE_PREFIX + generateHex(4) : generateHex(8),
    not_after: null,
    action,
    body: computeBodyDigest({ salt, content }),
  });
  return { event: event.toString("base64"), body: { salt, content: { base64: content.toString("base64") } } };
}

function decodeEvent(request) {
  return decode(defineSigned(EVENT), Buffer.from(request.event, "base64")).content;
}

/** Returns `request` with the fence token that `verdict` dictates, or null if it has none. */
export async function signWithFenceToken(request, { status, error }) {
  const token = status === "expired" && /fence token ([0-9a-f]{8})$/.exec(error.message)?.[1];
  if (!token) return null;
  const event = await signObject(EVENT, { ...decodeEvent(request), evidence_id: getSigner().evidenceId, nonce: FENCE_NONCE_PREFIX + token });
  return { ...request, event: event.toString("base64") };
}

/** Returns whether the refusal of `request` with `error` also holds for a copy that is still in transit. */
function isRefusalPermanent(request, error) {
  // The error of a whole request is no verdict on its event.
  if (error.status !== undefined) return false;
  const { action } = decodeEvent(request);
  return error.code === "version_conflict" ? typeof action.expected === "number" : PERMANENT_CODES.has(error.code);
}

/**
 * Repeats `request`, which commits at most once, until the station's log decides it or `signal` aborts.
 * `mayCommit` says that an earlier copy was sent. Returns `{ status, error, receipt }`, and passes each failure's message to `reportCause`.
 */
export async function waitForVerdict(request, mayCommit, signal, reportCause) {
  for (; !signal.aborted; mayCommit = true) {
    const convertFailure = (error) => ({ status: error.status < 500 && error.status !== TOO_MANY_REQUESTS ? "refused" : "unknown", error });
    const { status, error, receipt } = await postJson("/v1/events", request).catch(convertFailure);
    if (status === "committed" || status === "expired" || (status === "refused" && (!mayCommit || isRefusalPermanent(request, error)))) {
      return { status, error, receipt };
    }
    // The key of an earlier sign-in gets no other answer.
    if (["grant_revoked", "grant_expired"].includes(error.code)) break;
    reportCause(error.message);
    await sleep(RETRY_INTERVAL_MS);
  }
  return { status: "unknown" };
}

export function signPost(realm, circle, text) {
  return signRequest(realm, circle, { type: "message.post" }, Buffer.from(text));
}

/** Returns the version in the log for one that a read has shown, which includes the offset of a generation. */
export async function convertVersion(realm, version) {
  const { generation } = await getJson(`realms/${realm}/head`);
  const commitNumber = Math.floor(version / ENTRIES_PER_COMMIT);
  if (!generation || commitNumber < generation.first_commit) return version;
  if (commitNumber >= generation.first_commit + generation.offset) return version - generation.offset * ENTRIES_PER_COMMIT;
  throw Object.assign(new Error(`a recovery has lost version ${version}`), { code: "version_conflict" });
}

export function computeVersion({ header, entry_index }) {
  return header.number * ENTRIES_PER_COMMIT + entry_index;
}

/** `expected` is a version in the log, or "absent". */
export async function signPut(realm, circle, key, text, expected) {
  const secret = (await getJson(`realms/${realm}/circles`)).circles.find(({ id }) => id === circle)?.secret;
  if (!secret) throw new Error("the records of this circle are not available to you.");
  const action = { type: "record.put", key: computeHash(RECORD_KEY, { secret, key }), expected, hold_until: null, override_hold: false };
  return signRequest(realm, circle, action, encode(RECORD_BODY, { key, value: Buffer.from(text) }));
}

/** Returns the content of the new agent's credential file. Only the public key leaves the browser. */
export async function issueAgent(terms) {
  const { privateKey, publicKey } = await generateKey(true);
  const { bundle } = await postJson("/access/agents", { ...terms, public_key: publicKey });
  const { d: seed } = await crypto.subtle.exportKey("jwk", privateKey);
  return JSON.stringify({ version: 1, secret_key: Buffer.from(seed, "base64").toString("hex"), bundle });
}
