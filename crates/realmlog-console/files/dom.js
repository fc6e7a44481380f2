// Builds DOM nodes. Strings always become text nodes, so names and bodies are never parsed as HTML.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const INITIAL_ROW_LIMIT = 100;

const rowLimits = new Map();

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createText(className, text) {
  return createElement("span", { className }, text);
}

/** Runs `action` when `button` is pressed. A refresh can move or replace it before the release. */
export function setPressHandler(button, action) {
  button.onmousedown = (event) => {
    if (event.button !== 0) return;
    event.preventDefault();
    button.focus({ preventScroll: true });
    action();
  };
  // A click from the keyboard has no press.
  button.onclick = (event) => void (event.detail === 0 && action());
  return button;
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS(SVG_NAMESPACE, tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Returns a function that keeps the row that is being read in its place: the first visible one of a scrolled list. */
function captureScrollPosition(parent) {
  const listButtons = () => [...parent.querySelectorAll("button")];
  const { top } = parent.scrollTop ? parent.getBoundingClientRect() : {};
  const anchor = parent.scrollTop && listButtons().find((button) => button.getBoundingClientRect().bottom > top);
  if (!anchor) return () => {};
  const oldTop = anchor.getBoundingClientRect().top;
  return () => {
    const successor = listButtons().find(({ title }) => title === anchor.title);
    if (successor) parent.scrollTop += successor.getBoundingClientRect().top - oldTop;
  };
}

/** Replaces the children of element `id` if they differ. The focus stays with the button of the same title. */
export function updateChildren(id, children) {
  const parent = getElement(id);
  const isUnchanged =
    children.length === parent.childNodes.length &&
    children.every((child, index) => child.isEqualNode(parent.childNodes[index]));
  if (isUnchanged) return;
  const focusedTitle = parent.contains(document.activeElement) && document.activeElement.title;
  const restoreScrollPosition = captureScrollPosition(parent);
  parent.replaceChildren(...children);
  restoreScrollPosition();
  if (!focusedTitle) return;
  [...parent.querySelectorAll("button")].find(({ title }) => title === focusedTitle)?.focus({ preventScroll: true });
}

/** Returns how many items of the list in element `id` the reader has asked to see. */
export function getRowLimit(id) {
  return rowLimits.get(id) ?? INITIAL_ROW_LIMIT;
}

/** Shows the first `items` in element `id`. `createCells` returns an item's strings or nodes. */
export function renderTable(id, items, createCells = (cells) => cells, emptyText = "None") {
  const createRow = (item) =>
    createElement("tr", {}, ...createCells(item).map((cell) => createElement("td", {}, cell)));
  const table = createElement("table", {}, ...items.slice(0, getRowLimit(id)).map(createRow));
  const children = [items.length ? table : createText("muted", emptyText)];
  if (items.length > getRowLimit(id)) children.push(createElement("button", { className: "action" }, "Show more"));
  updateChildren(id, children);
  const button = getElement(id).querySelector(":scope > button");
  if (button) {
    setPressHandler(button, () => {
      rowLimits.set(id, getRowLimit(id) * 4);
      renderTable(id, items, createCells, emptyText);
    });
  }
}
