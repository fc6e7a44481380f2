// Calls the HTTP API with the read token from the sign-in link.
//
// The console polls and holds no stream. A browser opens at most six HTTP/1.1 connections to a
// node, so one stream per tab would block every request from the sixth tab on.

const TOKEN_KEY = "realmlog-token";
const REQUEST_TIMEOUT_MS = 8000;

/** Moves a token from the URL fragment to session storage. Returns whether there is a token. */
export function loadToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    sessionStorage.setItem(TOKEN_KEY, token);
    history.replaceState(null, "", location.pathname);
  }
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

export function removeToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/** Leaves out the parameters of `query` that are null or undefined. An API error has a `code`. */
export async function getJson(path, query = {}) {
  const parameters = new URLSearchParams(Object.entries(query).filter(([, value]) => value != null));
  const headers = { authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem(TOKEN_KEY))}` };
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  let response, body;
  try {
    response = await fetch(`/v1/${path}?${parameters}`, { headers, signal });
    body = await response.json();
  } catch (cause) {
    throw new Error("The node does not answer.", { cause });
  }
  if (response.ok) return body;
  throw Object.assign(new Error(`${body.detail} (${body.code})`), { code: body.code });
}

export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}
