// Shows messages and record values: shortened in a list, and whole in the detail panel.
//
// A body is `{ content, status }` with an optional `caption` and `key`, or `{ label }` with formatted text.

import { createElement, createText, getElement, updateChildren } from "./dom.js";
import { escapeText, isolateText, truncateText } from "./format.js";

const MAX_PREVIEW_LENGTH = 300;
const MAX_PREVIEW_LINES = 4;
/** The time that a browser needs to wrap a line grows with the square of its length. */
const MAX_BLOCK_LENGTH = 1000;
const MIN_VISIBLE_DETAIL_PIXELS = 150;
const MISSING_BODY_TEXTS = { none: "", unavailable: "not received yet" };

let shownBodies = [];

/** Returns the console's own words for absent text, in a style that no user's text has. */
export function createPlaceholder(text) {
  return createText("placeholder", `[${text}]`);
}

/** `createNodes` renders the text. Each paragraph gets the direction of its own text. */
function createContent({ label, key, content, status }, createNodes) {
  const nodes = [];
  if (label) {
    nodes.push(label);
  } else if (content && "text" in content) {
    nodes.push(...createNodes(content.text));
  } else {
    const reason = content ? `${countBytes(content.base64)} bytes` : (MISSING_BODY_TEXTS[status] ?? status);
    if (reason) nodes.push(createPlaceholder(reason));
  }
  if (key != null) nodes.unshift("\u200e", createText("name", isolateText(key)), content || nodes.length ? " = " : "");
  return createElement("div", { className: "content", dir: "auto" }, ...nodes);
}

function countBytes(base64) {
  return (base64.length / 4) * 3 - base64.slice(-2).replace(/[^=]/g, "").length;
}

/** Returns the start of `body`, with a mark if that is not all of it. */
export function createPreview(body) {
  const text = body.content?.text ?? "";
  const preview = truncateText(text, MAX_PREVIEW_LENGTH).split("\n").slice(0, MAX_PREVIEW_LINES).join("\n");
  const element = createContent(body, () => [escapeText(preview)]);
  if (preview.length === text.length) return element;
  return createElement("div", {}, element, createText("action", "… shortened; select the row to read all of it"));
}

/** Splits `text`, at line breaks if possible, into elements that the browser lays out separately. */
function createBlocks(text) {
  if (text.length <= MAX_BLOCK_LENGTH) return [escapeText(text)];
  const blocks = [];
  for (let remainder = text; remainder; ) {
    let block = truncateText(remainder, MAX_BLOCK_LENGTH);
    if (block.length < remainder.length) {
      block = block.slice(0, block.lastIndexOf("\n") + 1 || block.lastIndexOf(" ") + 1 || block.length);
    }
    blocks.push(createText("block", escapeText(block)));
    remainder = remainder.slice(block.length);
  }
  return blocks;
}

/** Shows `bodies` in the detail panel, unless it already has them. */
export function showContent(...bodies) {
  const listFields = ({ caption, label, key, content, status }) => [caption, label, key, content?.text, content?.base64, status];
  const [fields, shownFields] = [bodies.flatMap(listFields), shownBodies.flatMap(listFields)];
  if (fields.length === shownFields.length && fields.every((field, index) => field === shownFields[index])) return;
  shownBodies = bodies;
  const createNodes = (body) => [body.caption ? createPlaceholder(body.caption) : "", createContent(body, createBlocks)];
  getElement("content").replaceChildren(...bodies.flatMap(createNodes));
}

/** In a narrow window the detail panel is below the list. */
export function revealDetail() {
  if (getElement("detail").getBoundingClientRect().top > innerHeight - MIN_VISIBLE_DETAIL_PIXELS) getElement("detail").scrollIntoView();
}

export function clearDetail(text = "Select a row.") {
  showContent();
  updateChildren("record-actions", []);
  updateChildren("chain", [createText("muted", text)]);
}
