// The selected realm and circle: its circle tree, its members, and its events or records.

import { getJson } from "./api.js";
import { clearDetail } from "./content.js";
import { createElement, createText, getElement, renderTable, setPressHandler, updateChildren } from "./dom.js";
import { formatAuthor, formatName, formatUniqueName } from "./format.js";
import { renderForms } from "./forms.js";
import { RecordList } from "./records.js";
import { loadTabState, updateTabState } from "./tab-state.js";
import { Timeline } from "./timeline.js";

/** A longer member list is loaded at most once per interval. */
const MAX_SHORT_MEMBER_COUNT = 1000;
const MEMBERSHIP_INTERVAL_MS = 5000;
/** Labels and display names change without a commit. */
const NAME_INTERVAL_MS = 5000;
const NO_MEMBERSHIP = { revision: null, time: -Infinity };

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

/** Selects `circle`, or with null every readable circle, of the item `realmView` of the realm list.
 * `path` names a circle that may no longer be listed. */
export function selectCircle(realmView, circle, path) {
  const circles = current && realmView?.id === current.realm ? current.circles : [];
  current = realmView && new Selection(realmView, circle, circles, path);
  if (current) updateTabState({ selection: { realmView, circle, path: current.path } });
  renderTable("members", [], undefined, "");
  if (current) return current.resetView();
  clearDetail("");
  renderForms();
  for (const id of ["timeline", "circles", "paging", "stream-state", "lost-circles"]) updateChildren(id, []);
}

class Selection {
  #members = [];
  #membership = NO_MEMBERSHIP;
  #logEnd = null;
  #view = null;
  #refreshingView = null;
  #error = null;
  #isLoaded = false;
  #realmView;
  #isListed = true;
  /** The `[id, path]` of each circle of the realm that this tab has shown and the reader has left since. */
  #lostCircles = [];
  /** The paging button that has been pressed, until the page has loaded and can give it the focus again. */
  #pressedLabel = null;

  constructor(realmView, circle, circles, path) {
    Object.assign(this, { realm: realmView.id, circle, circles });
    this.#realmView = realmView;
    this.path = path ?? (circle ? this.getCirclePath(circle) : formatName(realmView.name, realmView.id));
  }

  /** `realmView` is undefined if the realm list lacks this realm. */
  setRealmView(realmView) {
    [this.#realmView, this.#isListed] = [realmView ?? this.#realmView, realmView !== undefined];
  }

  isWritable() {
    return this.circles.length > 0 && !this.#realmView.settings.closed && !this.#describeRefusal();
  }

  isCurrent(view) {
    return this === current && view === this.#view;
  }

  getCirclePath(id) {
    const circle = this.circles.find((circle) => circle.id === id);
    if (!circle) return formatName(null, id);
    const name = formatUniqueName(circle, this.circles.filter(({ parent }) => parent === circle.parent));
    return circle.parent ? `${this.getCirclePath(circle.parent)}/${name}` : name;
  }

  getMemberName(identity) {
    const isSame = ({ member }) => member.person === identity.person && member.organization === identity.organization;
    return formatAuthor(this.#members.find(isSame)?.member ?? identity);
  }

  /** Starts the view that the controls select. */
  resetView() {
    updateTabState({ showsRecords: getElement("show-records").checked, prefix: getElement("prefix").value });
    this.#createView();
    this.#reloadView();
  }

  #createView() {
    const prefix = getElement("prefix");
    prefix.hidden = !getElement("show-records").checked;
    this.#view = prefix.hidden ? new Timeline(this) : new RecordList(this, prefix.value);
    clearDetail();
  }

  /** Never fails: the state next to the heading shows an error. */
  async refresh() {
    const view = this.#view;
    if (this.#refreshingView === view) return;
    // Each further request would be listed as a denial.
    if (this.#error?.code === "not_realm_member" && !this.#isListed) return;
    this.#refreshingView = view;
    let error = null;
    try {
      const head = await getJson(`realms/${this.realm}/head`);
      const revision = `${head.commit_hash} ${Math.floor(performance.now() / NAME_INTERVAL_MS)}`;
      await this.#refreshMembership(this.#members.length > MAX_SHORT_MEMBER_COUNT ? head.commit_hash : revision);
      this.#checkAccess();
      await view.refresh(`${revision} ${await this.#fetchRedactionCursor(head)}`);
    } catch (cause) {
      error = cause;
    }
    if (this.#refreshingView === view) this.#refreshingView = null;
    if (!this.isCurrent(view)) return;
    // The reader has just left one circle of the selected realm, which the next refresh omits.
    if (error?.code === "not_circle_member" && !this.circle) return void (this.#membership = NO_MEMBERSHIP);
    [this.#error, this.#isLoaded] = [error, true];
    const refusal = this.#describeRefusal();
    if (refusal) {
      this.#createView();
      renderTable("members", [], undefined, error.code === "out_of_scope" ? "Outside your scope" : "");
      this.#membership = NO_MEMBERSHIP;
      if (error.code === "not_realm_member") this.circles = [];
    }
    if (error && !this.#view.hasPage) updateChildren("timeline", [createText("failure", refusal ?? error.message)]);
    this.renderControls();
  }

  /** Fails as the node would if `circles` shows that the reader may not read the selection. */
  #checkAccess() {
    const selected = this.circles.filter(({ id }) => id === (this.circle ?? id));
    if (selected.some(({ readable }) => readable)) return;
    const code = selected.length ? "out_of_scope" : "not_circle_member";
    throw Object.assign(new Error(code), { code });
  }

  #describeRefusal() {
    return {
      not_realm_member: `You are no longer a member of the realm ${formatName(this.#realmView.name, this.realm)}.`,
      not_circle_member: describeLostCircle(this.path),
      out_of_scope: `Your grant does not allow reading ${this.path}.`,
    }[this.#error?.code];
  }

  #reloadView() {
    [this.#error, this.#isLoaded] = [null, false];
    this.#view.render();
    this.renderControls();
    getElement("timeline").scrollTop = 0;
    this.refresh();
  }

  /** A redaction in a closed realm leaves `head` unchanged, and advances the cursor at the end of the log. */
  async #fetchRedactionCursor({ commit_hash, commit_number, generation }) {
    if (this.#logEnd?.commitHash !== commit_hash) {
      const offset = commit_number >= generation?.first_commit ? generation.offset : 0;
      this.#logEnd = { commitHash: commit_hash, cursor: `${commit_number + offset}.4095` };
    } else {
      const logEnd = this.#logEnd;
      logEnd.cursor = (await getJson(`realms/${this.realm}/events`, { after: logEnd.cursor })).cursor;
    }
    return this.#logEnd.cursor;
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
    this.#updateLostCircles();
    this.renderControls();
    const createCells = ({ member, role }) => [formatAuthor(member), createText("muted", role)];
    renderTable("members", this.#members, createCells, "Outside your scope");
  }

  /** Adds the listed circles to those that this tab has shown, and forgets `dismissedId`. */
  #updateLostCircles(dismissedId) {
    const key = `circles of ${this.realm}`;
    const listedPaths = Object.fromEntries(this.circles.map(({ id }) => [id, this.getCirclePath(id)]));
    const paths = { ...loadTabState()[key], ...listedPaths };
    delete paths[dismissedId];
    updateTabState({ [key]: paths });
    this.#lostCircles = Object.entries(paths).filter(([id]) => !(id in listedPaths));
  }

  #createLostCircleNotice([id, path]) {
    const onclick = () => {
      current.#updateLostCircles(id);
      current.renderControls();
    };
    const button = createElement("button", { className: "action", title: `Dismiss ${id}`, onclick }, "Dismiss");
    return createElement("p", { className: "failure" }, describeLostCircle(path), button);
  }

  renderControls() {
    renderForms();
    const lostCircles = this.circle || this.#describeRefusal() ? [] : this.#lostCircles;
    updateChildren("lost-circles", lostCircles.map((entry) => this.#createLostCircleNotice(entry)));
    updateChildren("circles", this.#createCircleItems(Map.groupBy(this.circles, ({ parent }) => parent), null));
    updateChildren("stream-state", [createText(...this.#describeState())]);
    const createButton = ([label, move], index) => {
      const onclick = () => {
        current.#pressedLabel = label;
        current.#view.listMoves()[index][1]?.();
        current.#reloadView();
      };
      return createElement("button", { className: "action", title: label, disabled: !move, onclick }, label);
    };
    updateChildren("paging", this.#view.listMoves().map(createButton));
    if (!this.#pressedLabel || !this.#view.hasPage) return;
    const buttons = [...getElement("paging").querySelectorAll("button:enabled")];
    if (document.activeElement === document.body) (buttons.find(({ title }) => title === this.#pressedLabel) ?? buttons[0])?.focus({ preventScroll: true });
    this.#pressedLabel = null;
  }

  #describeState() {
    if (this.#describeRefusal()) return ["failure", "no access"];
    const reason = findStaleReason(this.realm) ?? this.#error?.message;
    if (reason) return ["failure", `● may be out of date: ${reason}`];
    if (!this.#isLoaded) return ["muted", "loading"];
    if (this.#realmView.settings.closed) return ["muted", "this realm is closed"];
    return this.#view.isFollowing ? ["success", "● live"] : ["muted", "earlier events"];
  }

  #createCircleItems(circlesByParent, parent) {
    return (circlesByParent.get(parent) ?? []).map((circle, _, siblings) => {
      const selectItem = () => selectCircle(current.#realmView, circle.id);
      const button = createNavigationButton(circle.id, formatUniqueName(circle, siblings), this.circle, selectItem);
      const children = createElement("ul", {}, ...this.#createCircleItems(circlesByParent, circle.id));
      return createElement("li", {}, button, children);
    });
  }
}

function describeLostCircle(path) {
  return `You are no longer a member of the circle ${path}.`;
}

export function createNavigationButton(id, label, selectedId, action) {
  return setPressHandler(createElement("button", { title: id, ariaCurrent: String(id === selectedId) }, label), action);
}
