// Calls the HTTP API with a read token: that of the sign-in link, or one that this browser's key signs.
//
// The console polls and holds no stream. A browser opens at most six HTTP/1.1 connections to a
// node, so one stream per tab would block every request from the sixth tab on.

import { getReadToken, getSigner } from "./session.js";

const TOKEN_KEY = "realmlog-token";
const SECRET_KEY = "realmlog-link-secret";
/** How long a node may be silent. */
const REQUEST_TIMEOUT_MS = 8000;
const MIN_UPLOAD_BYTES_PER_MS = 16;
const MAX_UPLOAD_BYTES_PER_MS = 256;
/** The time of a smaller request says little about the link. */
const MIN_SAMPLE_BYTES = 32 << 10;
/** The access server retries a change itself, and the page cannot repeat it: a session gets one key. */
const CHANGE_TIMEOUT_MS = 60000;
const RENEWAL_INTERVAL_MS = 1000;
const MAX_RENEWAL_ATTEMPTS = 12;
/** A list of large messages ends early. */
const MAX_LIST_CHARACTERS = 1 << 20;

/** A rate that the link is assumed to exceed. `fetch` does not report an upload's progress. */
let uploadBytesPerMs = MAX_UPLOAD_BYTES_PER_MS;

/** Assumes half of the rate that a request had. One that timed out had at most this rate. */
function recordUpload(byteCount, durationMs) {
  if (byteCount < MIN_SAMPLE_BYTES) return;
  uploadBytesPerMs = Math.min(Math.max(byteCount / durationMs / 2, MIN_UPLOAD_BYTES_PER_MS), MAX_UPLOAD_BYTES_PER_MS);
}

/** Moves a token from the URL fragment to session storage. Returns whether there is a token. */
export function loadToken() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  if (fragment.get("token")) {
    sessionStorage.setItem(TOKEN_KEY, fragment.get("token"));
    sessionStorage.setItem(SECRET_KEY, fragment.get("secret") ?? "");
    history.replaceState(null, "", location.pathname);
  }
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

export function removeToken() {
  sessionStorage.removeItem(TOKEN_KEY);
  sessionStorage.removeItem(SECRET_KEY);
}

/** Takes the next token from the command that printed the link. Returns whether there was one. */
export async function renewToken(maxAttempts = MAX_RENEWAL_ATTEMPTS) {
  const secret = sessionStorage.getItem(SECRET_KEY);
  for (let attempt = 0; secret && attempt < maxAttempts; attempt++) {
    const token = await postJson("/v1/console/latest-token", { secret }).then((body) => body.token, () => null);
    if (token && token !== sessionStorage.getItem(TOKEN_KEY)) {
      sessionStorage.setItem(TOKEN_KEY, token);
      return true;
    }
    await sleep(RENEWAL_INTERVAL_MS);
  }
  return false;
}

export async function getJson(path, query) {
  return (await getResponse(path, query)).body;
}

/** Joins the node's pages to at most `limit` events, while `isActive` returns true. */
export async function fetchEvents(realm, query, limit, isActive) {
  const [parameters, events] = [{ ...query }, []];
  let hasMore = true;
  while (hasMore && events.length < limit && !isListFull(events.map(({ content }) => content)) && isActive()) {
    const page = await getJson(`realms/${realm}/events`, { ...parameters, limit: limit - events.length });
    events.push(...page.events);
    parameters[query.order === "newest" ? "before" : "after"] = page.cursor;
    hasMore = page.has_more;
  }
  return { events, hasMore };
}

/** Returns whether `contents`, of messages or records, are too large to join another page to them. */
export function isListFull(contents) {
  return contents.reduce((sum, content) => sum + (content?.text ?? content?.base64 ?? "").length, 0) >= MAX_LIST_CHARACTERS;
}

/** Returns `{ body, headers }`. Omits the null and undefined parameters of `query`. An API error has a `code`. */
export async function getResponse(path, query = {}) {
  const parameters = new URLSearchParams(Object.entries(query).filter(([, value]) => value != null));
  const token = getSigner() ? await getReadToken() : encodeURIComponent(sessionStorage.getItem(TOKEN_KEY));
  return fetchJson(`/v1/${path}?${parameters}`, { headers: { authorization: `Bearer ${token}` } });
}

export async function postJson(path, value) {
  // With the page's `no-referrer`, some browsers send `Origin: null`.
  const request = { method: "POST", headers: { "content-type": "application/json" }, referrerPolicy: "same-origin" };
  return (await fetchJson(path, { ...request, body: JSON.stringify(value) })).body;
}

/** Nodes fail with `code` and `detail`, and the access server with `error` and `error_description`. */
export async function fetchJson(path, request) {
  const isChange = request?.method === "POST" && path.startsWith("/access/");
  const [controller, startTime, byteCount] = [new AbortController(), performance.now(), request?.body?.length ?? 0];
  let timer;
  const restartTimer = (uploadMs = 0) => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(), (isChange ? CHANGE_TIMEOUT_MS : REQUEST_TIMEOUT_MS) + uploadMs);
  };
  // A sign-in in another tab replaces the cookie, with which this tab must then not act.
  const headers = { ...request?.headers, ...(getSigner() && { "realmlog-session-id": getSigner().session.id }) };
  let response, body;
  try {
    restartTimer(byteCount / uploadBytesPerMs);
    response = await fetch(path, { ...request, headers, signal: controller.signal });
    recordUpload(byteCount, performance.now() - startTime);
    body = JSON.parse(await readText(response, restartTimer));
  } catch (cause) {
    if (!response && controller.signal.aborted) recordUpload(byteCount, performance.now() - startTime);
    throw new Error("The node does not answer.", { cause });
  } finally {
    clearTimeout(timer);
  }
  if (response.ok) return { body, headers: response.headers };
  const [code, message] = [body.code ?? body.error, body.detail ?? body.error_description];
  throw Object.assign(new Error(`${message} (${code})`), { code, status: response.status });
}

/** Returns the body of `response`, and calls `reportProgress` before it waits for each chunk. */
async function readText(response, reportProgress) {
  const [reader, decoder] = [response.body.getReader(), new TextDecoder()];
  for (let text = ""; ; ) {
    reportProgress();
    const { done, value } = await reader.read();
    text += decoder.decode(value, { stream: !done });
    if (done) return text;
  }
}

export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}
