// The realm list, the circle tree and the members of the selected circle.

import { getJson } from "./api.js";
import { createElement, createText, renderTable, updateChildren } from "./dom.js";
import { formatAuthor, formatName } from "./format.js";
import { followTimeline } from "./timeline.js";

const MAX_LISTED_MEMBERS = 200;

/** `circle` is null while the timeline shows every readable circle. */
let selection = { realm: null, circle: null };
let realms = [];
let circles = [];

/** Returns the reader's realms. */
export async function refreshRealms() {
  realms = await getJson("realms");
  const fallback = realms[0]?.id ?? null;
  if (selection.realm !== fallback && !realms.some(({ id }) => id === selection.realm)) {
    selectCircle(fallback, null);
  }
  renderNavigation();
  if (selection.isStale) await refreshSelection(selection);
  return realms;
}

function selectCircle(realm, circle) {
  if (realm !== selection.realm) circles = [];
  const target = (selection = { realm, circle });
  const markStale = () => (target.isStale = true);
  renderNavigation();
  renderTable("members", []);
  followTimeline(realm, circle, markStale);
  if (realm) refreshSelection(target).catch(markStale);
}

async function refreshSelection(target) {
  target.isStale = false;
  const path = `realms/${target.realm}/circles`;
  const list = await getJson(path);
  const circle = list.circles.find(({ id }) => id === (target.circle ?? target.realm));
  const members = circle?.readable ? (await getJson(`${path}/${circle.id}/members`)).members : [];
  if (target !== selection) return;
  circles = list.circles;
  renderNavigation();
  const listed = members.slice(0, MAX_LISTED_MEMBERS);
  const rows = listed.map(({ member, role }) => [formatAuthor(member), createText("muted", role)]);
  if (members.length > listed.length) rows.push([`and ${members.length - listed.length} more`, ""]);
  renderTable("members", rows, "Outside your scope");
}

function renderNavigation() {
  const createItem = (realm) => {
    const onclick = () => selectCircle(realm.id, null);
    return createElement("li", {}, createButton(realm, selection.realm, onclick));
  };
  updateChildren("realms", realms.length ? realms.map(createItem) : [createText("muted", "None")]);
  updateChildren("circles", createCircleItems(Map.groupBy(circles, ({ parent }) => parent), null));
}

function createCircleItems(circlesByParent, parent) {
  return (circlesByParent.get(parent) ?? []).map((circle) => {
    const onclick = () => selectCircle(selection.realm, circle.id);
    const children = createElement("ul", {}, ...createCircleItems(circlesByParent, circle.id));
    return createElement("li", {}, createButton(circle, selection.circle, onclick), children);
  });
}

function createButton({ id, name }, selectedId, onclick) {
  const properties = { onclick, title: id, ariaCurrent: String(id === selectedId) };
  return createElement("button", properties, formatName(name, id));
}
