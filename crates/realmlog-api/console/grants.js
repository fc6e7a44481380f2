// Grants, recent denials, and the graph of an event's delegation chain.

import { getJson } from "./api.js";
import { createElement, createSvgElement, createText, renderTable, updateChildren } from "./dom.js";
import { formatAuthor, formatName, formatRemainingLife, formatScope, formatTime } from "./format.js";

const MAX_LISTED_GRANTS = 200;
const MAX_LISTED_DENIALS = 50;
const EXPIRY_WARNING_MS = 10 * 60 * 1000;
const [NODE_WIDTH, NODE_HEIGHT, EDGE_HEIGHT] = [320, 48, 26];

/** Lists the grants of the reader's person, or for an administrator those of the organization. */
export async function refreshGrants(ownGrant) {
  const filter = ownGrant.kind === "administrator" ? "" : `&person=${ownGrant.person}`;
  const { grants, next } = await getJson(`grants?limit=${MAX_LISTED_GRANTS}${filter}`);
  const getExpiry = ({ grant }) => grant.expires_at ?? Number.MAX_VALUE;
  grants.sort((left, right) => getExpiry(left) - getExpiry(right));
  const rows = grants.map((view) => {
    const className = getExpiry(view) < Date.now() + EXPIRY_WARNING_MS ? "failure" : "";
    const life = createText(className, formatRemainingLife(view.grant.expires_at));
    return [formatName(view.name, view.id), createText("muted", view.grant.kind), life];
  });
  if (next) rows.push(["`realmlog grant list` shows the rest.", "", ""]);
  renderTable("grants", rows);
}

export async function refreshDenials() {
  const denials = (await getJson("denials")).slice(0, MAX_LISTED_DENIALS);
  const rows = denials.map(({ timestamp, author, action, error }) => {
    const detail = createElement("p", { className: "muted" }, `${formatTime(timestamp)} ${action}`);
    return [
      createElement("div", {}, formatAuthor(author), detail),
      createElement("span", { className: "failure", title: error.message }, error.code),
    ];
  });
  renderTable("denials", rows, "None at this node");
}

/** Draws the path from the organization's root key to the signer of an event. */
export function showChain({ event, chain }) {
  const { organization, organization_name } = event.author;
  const describeLink = ({ id, name, grant }) => [
    `${grant.kind} ${formatName(name, { person: grant.person, agent: grant.agent }[grant.kind] ?? id)}`,
    `${formatScope(grant.scope)} · ${formatRemainingLife(grant.expires_at)}`,
  ];
  const labels = [
    [`organization ${formatName(organization_name, organization)}`, "root key"],
    ...chain.map(describeLink),
    [event.action.type, `event ${formatName(null, event.event_id)} at ${event.cursor}`],
  ];
  const nodes = labels.map((label, index) => createNode(label, index, chain.length));
  const height = labels.length * (NODE_HEIGHT + EDGE_HEIGHT) - EDGE_HEIGHT;
  const viewBox = `-1 -1 ${NODE_WIDTH + 2} ${height + 2}`;
  updateChildren("chain", [createSvgElement("svg", { viewBox }, ...nodes)]);
}

function createNode([name, detail], index, signerIndex) {
  const transform = `translate(0 ${index * (NODE_HEIGHT + EDGE_HEIGHT)})`;
  const node = createSvgElement(
    "g",
    { transform, class: index === signerIndex ? "signer" : "" },
    createSvgElement("rect", { width: NODE_WIDTH, height: NODE_HEIGHT, rx: 7 }),
    createSvgElement("text", { x: 12, y: 20, class: "name" }, name),
    createSvgElement("text", { x: 12, y: 37, class: "muted" }, detail),
  );
  if (index > 0) {
    const verb = index > signerIndex ? "signed" : "granted";
    node.append(
      createSvgElement("path", { class: "edge", d: `M24 ${-EDGE_HEIGHT} V-1 m-4 -6 l4 6 l4 -6` }),
      createSvgElement("text", { x: 36, y: -9, class: "muted" }, verb),
    );
  }
  return node;
}
