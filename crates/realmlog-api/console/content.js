// Shows messages and record values: shortened in a list, and whole in the detail panel.

import { createElement, createText, getElement, updateChildren } from "./dom.js";

const MAX_PREVIEW_LENGTH = 300;
const MAX_PREVIEW_LINES = 4;

/** Each paragraph gets the direction of its own text. */
function createContent(text) {
  return createElement("div", { className: "content", dir: "auto" }, text);
}

/** Returns the start of `text`, with a mark if that is not all of it. */
export function createPreview(text) {
  const start = text.slice(0, MAX_PREVIEW_LENGTH).replace(/[\ud800-\udbff]$/, "");
  const preview = start.split("\n").slice(0, MAX_PREVIEW_LINES).join("\n");
  if (preview.length === text.length) return createContent(text);
  const mark = createText("action", "… shortened; select the row to read all of it");
  return createElement("div", {}, createContent(preview), mark);
}

export function showContent(text) {
  updateChildren("content", [createContent(text)]);
}

export function clearDetail() {
  getElement("content").replaceChildren();
  updateChildren("chain", [createText("muted", "Select a row.")]);
}
