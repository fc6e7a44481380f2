// The live timeline of the selected realm or circle, newest first.

import { getJson, sleep, streamMessages } from "./api.js";
import { createElement, createText, getElement, updateChildren } from "./dom.js";
import { formatAuthor, formatName, formatTime } from "./format.js";
import { showChain } from "./grants.js";

const INITIAL_COMMIT_COUNT = 200;
const LAST_ENTRY_INDEX = 4095;
const MAX_ROWS = 200;
const MAX_CONTENT_LENGTH = 1000;
const RECONNECT_DELAY_MS = 1000;

let controller = new AbortController();

/** Replaces the timeline. Calls `onAuthorityChange` when circles or members may have changed. */
export async function followTimeline(realm, circle, onAuthorityChange) {
  controller.abort();
  const { signal } = (controller = new AbortController());
  updateChildren("timeline", []);
  updateChildren("chain", [createText("muted", "Select an event.")]);
  showStreamState("muted", "");
  const query = new URLSearchParams(circle ? { circle } : {});
  while (realm && !signal.aborted) {
    try {
      await readStream(realm, query, signal, onAuthorityChange);
    } catch (error) {
      if (!signal.aborted) showStreamState("failure", error.message);
      if (error.retryable === false) return onAuthorityChange();
    }
    await sleep(RECONNECT_DELAY_MS);
  }
}

/** Advances `after` in `query`, so that the next call resumes. */
async function readStream(realm, query, signal, onAuthorityChange) {
  if (!query.has("after")) {
    const start = (await getJson(`realms/${realm}/head`)).commit_number - INITIAL_COMMIT_COUNT;
    if (start >= 0) query.set("after", `${start}.${LAST_ENTRY_INDEX}`);
  }
  const messages = streamMessages(`realms/${realm}/subscription?${query}`, signal);
  for await (const [name, data] of messages) {
    if (data.cursor) query.set("after", data.cursor);
    if (name === "progress") showStreamState("success", "● live");
    if (name !== "event") continue;
    addEvent(realm, data);
    if (!/^(message|record)\./.test(data.action.type)) onAuthorityChange();
  }
}

function showStreamState(className, textContent) {
  Object.assign(getElement("stream-state"), { className, textContent });
}

function addEvent(realm, event) {
  const timeline = getElement("timeline");
  if (event.action.type === "message.redact") {
    for (const cell of timeline.querySelectorAll(".content")) {
      if (cell.messageId === event.message_id) cell.textContent = "[redacted]";
    }
  }
  const content = describeEvent(event).slice(0, MAX_CONTENT_LENGTH);
  const button = createElement(
    "button",
    { title: `Position ${event.cursor}`, onclick: () => selectEvent(button, realm, event) },
    createText("muted", formatTime(event.timestamp)),
    createText("", formatAuthor(event.author)),
    createText("action", event.action.type),
    createElement("span", { className: "content", messageId: event.message_id }, content),
  );
  timeline.prepend(createElement("li", {}, button));
  timeline.children[MAX_ROWS]?.remove();
}

function selectEvent(button, realm, event) {
  getElement("timeline").querySelector("[aria-current]")?.removeAttribute("aria-current");
  button.ariaCurrent = "true";
  getJson(`realms/${realm}/events/${event.event_id}`).then(
    (detail) => button.ariaCurrent && showChain(detail),
    (error) => updateChildren("chain", [createText("failure", error.message)]),
  );
}

function describeEvent({ action, body_status, content, key }) {
  if (action.member) {
    return formatName(null, action.member.person) + (action.role ? ` as ${action.role}` : "");
  }
  if (!content) return body_status === "none" ? "" : `[${body_status}]`;
  const text = content.text ?? `[${atob(content.base64).length} bytes]`;
  return action.type === "record.put" ? `${key} = ${text}` : (key ?? text);
}
