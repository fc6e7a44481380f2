// The selected realm and circle: its circle tree, its members, and its events or records.

import { getJson } from "./api.js";
import { clearDetail } from "./content.js";
import { createElement, createText, getElement, renderTable, updateChildren } from "./dom.js";
import { formatAuthor, formatName } from "./format.js";
import { RecordList } from "./records.js";
import { Timeline } from "./timeline.js";

/** A longer member list is loaded at most once per interval. */
const MAX_SHORT_MEMBER_COUNT = 1000;
const MEMBERSHIP_INTERVAL_MS = 5000;
/** Labels and display names change without a commit. */
const NAME_INTERVAL_MS = 5000;

let current = null;
let findStaleReason = () => null;

/** Returns null if the reader has no realm. */
export function getSelection() {
  return current;
}

/** `findReason` says why a realm may have events that the node does not show, or returns null. */
export function setStaleReasons(findReason) {
  findStaleReason = findReason;
  current?.renderControls();
}

/** Selects `circle`, or with null every readable circle of `realm`. */
export function selectCircle(realm, circle) {
  const circles = realm === current?.realm ? current.circles : [];
  current = realm && new Selection(realm, circle, circles);
  renderTable("members", [], undefined, "");
  if (current) current.resetView();
  else for (const id of ["timeline", "circles", "paging", "content", "chain", "stream-state"]) updateChildren(id, []);
}

class Selection {
  #members = [];
  #membership = { revision: null, time: -Infinity };
  #view = null;
  #refreshingView = null;
  #error = null;
  #isLoaded = false;

  constructor(realm, circle, circles) {
    Object.assign(this, { realm, circle, circles });
  }

  isCurrent(view) {
    return this === current && view === this.#view;
  }

  getCircleName(id) {
    return formatName(this.circles.find((circle) => circle.id === id)?.name, id);
  }

  getMemberName(identity) {
    const isSame = ({ member }) => member.person === identity.person && member.organization === identity.organization;
    return formatAuthor(this.#members.find(isSame)?.member ?? identity);
  }

  /** Starts the view that the controls select. */
  resetView() {
    const prefix = getElement("prefix");
    prefix.hidden = !getElement("show-records").checked;
    this.#view = prefix.hidden ? new Timeline(this) : new RecordList(this, prefix.value);
    clearDetail();
    this.#reloadView();
  }

  /** Never fails: the state next to the heading shows an error. */
  async refresh() {
    const view = this.#view;
    if (this.#refreshingView === view) return;
    this.#refreshingView = view;
    let error = null;
    try {
      const head = await getJson(`realms/${this.realm}/head`);
      const revision = `${head.commit_hash} ${Math.floor(performance.now() / NAME_INTERVAL_MS)}`;
      await this.#refreshMembership(this.#members.length > MAX_SHORT_MEMBER_COUNT ? head.commit_hash : revision);
      await view.refresh(revision);
    } catch (cause) {
      error = cause;
    }
    if (this.#refreshingView === view) this.#refreshingView = null;
    if (!this.isCurrent(view)) return;
    [this.#error, this.#isLoaded] = [error, true];
    if (error?.code === "not_circle_member") selectCircle(this.realm, null);
    else this.renderControls();
  }

  #reloadView() {
    [this.#error, this.#isLoaded] = [null, false];
    this.#view.render();
    this.renderControls();
    getElement("timeline").scrollTop = 0;
    this.refresh();
  }

  async #refreshMembership(revision) {
    const time = performance.now();
    const isRecent = this.#members.length > MAX_SHORT_MEMBER_COUNT && time - this.#membership.time < MEMBERSHIP_INTERVAL_MS;
    if (this.#membership.revision === revision || isRecent) return;
    const path = `realms/${this.realm}/circles`;
    const { circles } = await getJson(path);
    const circle = circles.find(({ id }) => id === (this.circle ?? this.realm));
    this.#members = circle?.readable ? (await getJson(`${path}/${circle.id}/members`)).members : [];
    this.circles = circles;
    // A circle's name can arrive after its commit.
    if (circles.every(({ name }) => name !== null)) this.#membership = { revision, time };
    if (this !== current) return;
    this.renderControls();
    const createCells = ({ member, role }) => [formatAuthor(member), createText("muted", role)];
    renderTable("members", this.#members, createCells, "Outside your scope");
  }

  renderControls() {
    updateChildren("circles", this.#createCircleItems(Map.groupBy(this.circles, ({ parent }) => parent), null));
    updateChildren("stream-state", [createText(...this.#describeState())]);
    const createButton = ([label, move], index) => {
      const onclick = () => {
        current.#view.listMoves()[index][1]?.();
        current.#reloadView();
      };
      return createElement("button", { className: "action", disabled: !move, onclick }, label);
    };
    updateChildren("paging", this.#view.listMoves().map(createButton));
  }

  #describeState() {
    const reason = findStaleReason(this.realm) ?? this.#error?.message;
    if (reason) return ["failure", `● may be out of date: ${reason}`];
    if (!this.#isLoaded) return ["muted", "loading"];
    return this.#view.isFollowing ? ["success", "● live"] : ["muted", "earlier events"];
  }

  #createCircleItems(circlesByParent, parent) {
    return (circlesByParent.get(parent) ?? []).map((circle) => {
      const button = createNavigationButton(circle, this.circle, () => selectCircle(this.realm, circle.id));
      const children = createElement("ul", {}, ...this.#createCircleItems(circlesByParent, circle.id));
      return createElement("li", {}, button, children);
    });
  }
}

export function createNavigationButton({ id, name }, selectedId, onclick) {
  const properties = { onclick, title: id, ariaCurrent: String(id === selectedId) };
  return createElement("button", properties, formatName(name, id));
}
