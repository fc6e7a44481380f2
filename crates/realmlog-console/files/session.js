// The sign-in at an access server, and this browser's key, which no script can export.

import { fetchJson, postJson } from "./api.js";
import { BUNDLE, Buffer, EVIDENCE, READ_TOKEN, computeHash, decode, defineSigned, encode } from "./sdk.js";

const DATABASE_NAME = "realmlog";
const STORE_NAME = "keys";
const ENTRY_NAME = "signer";
const TOKEN_LIFETIME_MS = 60 * 60 * 1000;

let signer = null;
let token = { expiresAt: 0 };

/** Returns `{ session, privateKey, evidenceId, grant }`, or null without a sign-in. */
export function getSigner() {
  return signer;
}

function waitForResult(request) {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

async function accessStore(createRequest) {
  const opening = indexedDB.open(DATABASE_NAME);
  opening.onupgradeneeded = () => opening.result.createObjectStore(STORE_NAME);
  const database = await waitForResult(opening);
  const store = database.transaction(STORE_NAME, "readwrite").objectStore(STORE_NAME);
  return waitForResult(createRequest(store)).finally(() => database.close());
}

/** Returns the private key, and the public key in hexadecimal. */
export async function generateKey(isExtractable) {
  const { privateKey, publicKey } = await crypto.subtle.generateKey("Ed25519", isExtractable, ["sign", "verify"]);
  return { privateKey, publicKey: Buffer.from(await crypto.subtle.exportKey("raw", publicKey)).toString("hex") };
}

/** Loads the session's key, or has a new one granted. Tabs take turns, because a session gets one key. */
export async function loadSigner() {
  const { body: session } = await fetchJson("/access/session");
  const { privateKey, bundle } = await navigator.locks.request(DATABASE_NAME, async () => {
    const stored = await accessStore((store) => store.get(ENTRY_NAME));
    if (stored?.sessionId === session.id) return stored;
    const { privateKey, publicKey } = await generateKey(false);
    const { bundle } = await postJson("/access/keys", { public_key: publicKey, replaced_session_id: stored?.sessionId });
    const entry = { sessionId: session.id, privateKey, bundle };
    await accessStore((store) => store.put(entry, ENTRY_NAME));
    return entry;
  });
  const part = decode(BUNDLE, Buffer.from(bundle, "base64")).at(-1);
  signer = { session, privateKey, evidenceId: computeHash(EVIDENCE, part), grant: part.grant.grant.content };
}

/** Returns the encoded `content` with its signature. */
export async function signObject(domain, content) {
  const hash = Buffer.from(computeHash(domain, content), "hex");
  const signature = Buffer.from(await crypto.subtle.sign("Ed25519", signer.privateKey, hash)).toString("hex");
  return encode(defineSigned(domain), { content, signature });
}

export async function getReadToken() {
  if (token.expiresAt - Date.now() < TOKEN_LIFETIME_MS / 2) {
    const content = { evidence_id: signer.evidenceId, audience: signer.grant.organization, expires_at: Date.now() + TOKEN_LIFETIME_MS };
    const base64 = (await signObject(READ_TOKEN, content)).toString("base64");
    token = { expiresAt: content.expires_at, text: base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "") };
  }
  return token.text;
}

/** Revokes this browser's key. The agents that it has asked for stay. */
export async function endSession() {
  await postJson("/access/sign-out", {});
  await accessStore((store) => store.delete(ENTRY_NAME));
}
