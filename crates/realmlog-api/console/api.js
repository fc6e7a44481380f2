// Calls the HTTP API with the read token from the sign-in link.

const TOKEN_KEY = "realmlog-token";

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

export async function getJson(path) {
  return (await sendRequest(path)).json();
}

/** Yields `[name, data]` for each server-sent event. A `close` message throws its problem. */
export async function* streamMessages(path, signal) {
  const response = await sendRequest(path, signal);
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let buffer = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const messages = (buffer + chunk.value).split("\n\n");
    buffer = messages.pop();
    for (const message of messages) {
      const [name, data] = [getField(message, "event: "), JSON.parse(getField(message, "data: "))];
      if (name === "close") throw createError(data);
      yield [name, data];
    }
  }
}

export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

function getField(message, prefix) {
  const line = message.split("\n").find((line) => line.startsWith(prefix));
  return line.slice(prefix.length);
}

async function sendRequest(path, signal) {
  const headers = { authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` };
  const response = await fetch(`/v1/${path}`, { headers, signal });
  if (!response.ok) throw createError(await response.json());
  return response;
}

function createError({ code, detail, retryable }) {
  return Object.assign(new Error(`${code}: ${detail}`), { code, retryable });
}
