// Grants, recent denials, and an event's delegation chain.

import { getJson, getResponse } from "./api.js";
import { createElement, createText, getRowLimit, renderTable, updateChildren } from "./dom.js";
import { escapeText, formatAuthor, formatName, formatRemainingLife, formatScope, formatTime } from "./format.js";
import { createRevokeButton } from "./forms.js";
import { formatRealmName } from "./realms.js";
import { getSelection } from "./selection.js";

const MAX_PAGE_ITEMS = 10_000;
const EXPIRY_WARNING_MS = 10 * 60 * 1000;

/** Lists the grants of the reader's person, or for an administrator those of the organization. */
export async function refreshGrants(ownGrant) {
  const query = { person: ownGrant.kind === "administrator" ? null : ownGrant.person };
  const grants = [];
  do {
    query.limit = Math.min(getRowLimit("grants") + 1 - grants.length, MAX_PAGE_ITEMS);
    const page = await getJson("grants", query);
    grants.push(...page.grants);
    query.after = page.next;
  } while (query.after && grants.length <= getRowLimit("grants"));
  const getExpiry = (view) => view.expires_at ?? Number.MAX_VALUE;
  // The order of a partial list would suggest that no other grant expires sooner.
  if (!query.after) grants.sort((left, right) => getExpiry(left) - getExpiry(right));
  renderTable("grants", grants, (view) => {
    const className = getExpiry(view) < Date.now() + EXPIRY_WARNING_MS ? "failure" : "";
    const life = createText(className, describeLife(view));
    return [formatName(view.name, view.id), createText("muted", view.grant.kind), life, createRevokeButton(view)].filter(Boolean);
  });
}

export async function refreshDenials(ownGrant) {
  const { body: denials, headers } = await getResponse("denials");
  const coverage =
    ownGrant.kind === "administrator"
      ? "Only this administrator's own requests. Each person sees their own and their agents'."
      : "Requests under your grant and the grants issued from it.";
  const notes = [createElement("p", { className: "muted" }, `${coverage} A node forgets its denials when it restarts.`)];
  const missingNodes = headers.get("realmlog-missing-nodes");
  if (missingNodes) {
    notes.push(createElement("p", { className: "failure" }, `This list is partial: no answer from node ${missingNodes}.`));
  }
  updateChildren("denial-coverage", notes);
  renderTable("denials", denials, ({ timestamp, realm, author, action, error }) => {
    const request = action === "lookup" ? "lookup before a write or read" : action;
    const place = /[^0]/.test(realm) ? ` in ${formatRealmName(realm)}` : "";
    const detail = createElement("p", { className: "muted" }, `${formatTime(timestamp)} ${request}${place}`);
    const nameId = (id) => (id === realm ? formatRealmName(id) : (getSelection()?.getCirclePath(id) ?? formatName(null, id)));
    const reason = createElement("p", {}, escapeText(error.message).replace(/\b[0-9a-f]{64}\b/g, nameId));
    return [
      createElement("div", {}, formatAuthor(author), detail, reason),
      createElement("span", { className: "failure", title: error.message }, error.code),
    ];
  });
}

function describeLife({ is_revoked, expires_at }) {
  return is_revoked ? "revoked" : formatRemainingLife(expires_at);
}

/** Draws the path from the organization's root key to the signer of an event, and lists the ids that commands take. */
export function showChain({ event, chain }, selection) {
  const { organization, organization_name } = event.author;
  const describeLink = (view) => {
    const { id, name, grant } = view;
    const subject = { person: grant.person, agent: grant.agent }[grant.kind] ?? id;
    const scope = formatScope(view.effective_scope, formatRealmName, (circle) => selection.getCirclePath(circle));
    const detail = `${scope} · ${describeLife(view)}`;
    const isForeignPerson = grant.kind === "person" && name == null;
    return [`${grant.kind} ${isForeignPerson ? formatAuthor({ ...event.author, agent: null }) : formatName(name, subject)}`, detail, view.is_revoked];
  };
  const labels = [
    [`organization ${formatName(organization_name, organization)}`, "root key"],
    ...chain.map(describeLink),
    [event.action.type, `event ${formatName(null, event.event_id)} at ${event.cursor}`],
  ];
  const ids = {
    circle: `${selection.realm}/${event.circle}`,
    event: event.event_id,
    person: `${event.author.person}@${organization}`,
    grant: chain.at(-1).id,
  };
  const createId = ([label, id]) => createElement("p", {}, createText("muted", `${label} `), createText("id", id));
  updateChildren("chain", [
    createElement("p", {}, `By ${formatAuthor(event.author)} at ${formatTime(event.timestamp)}`),
    ...labels.flatMap((label, index) => createLink(label, index, chain.length)),
    createElement("h2", {}, "Ids for the command line"),
    ...Object.entries(ids).map(createId),
  ]);
}

function createLink([name, detail, isRevoked], index, signerIndex) {
  const link = createElement(
    "div",
    { className: index === signerIndex ? "link signer" : "link" },
    createElement("p", { className: "name" }, name),
    createElement("p", { className: isRevoked ? "failure" : "muted" }, detail),
  );
  const verb = index > signerIndex ? "signed" : "granted";
  return index ? [createElement("p", { className: "edge muted" }, `↓ ${verb}`), link] : [link];
}
