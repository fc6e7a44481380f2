// Builds DOM nodes. Strings always become text nodes, so names and bodies are never parsed as HTML.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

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

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS(SVG_NAMESPACE, tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Replaces the children of element `id` if they differ, so that a refresh keeps the focus. */
export function updateChildren(id, children) {
  const parent = getElement(id);
  const isUnchanged =
    children.length === parent.childNodes.length &&
    children.every((child, index) => child.isEqualNode(parent.childNodes[index]));
  if (!isUnchanged) parent.replaceChildren(...children);
}

/** Shows `rows`, each an array of strings or nodes, in element `id`. */
export function renderTable(id, rows, emptyText = "") {
  const createRow = (cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
  const table = createElement("table", {}, ...rows.map(createRow));
  updateChildren(id, [rows.length ? table : createText("muted", emptyText)]);
}
