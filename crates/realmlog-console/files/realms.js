// The realm list.

import { getJson } from "./api.js";
import { createPlaceholder } from "./content.js";
import { createElement, createText, getElement, updateChildren } from "./dom.js";
import { formatUniqueName } from "./format.js";
import { createAcceptButton } from "./forms.js";
import { createNavigationButton, getSelection, selectCircle } from "./selection.js";
import { loadTabState } from "./tab-state.js";

let realms = [];
let isIncomplete = false;

/** Returns the reader's realms. */
export async function refreshRealms() {
  ({ realms, is_incomplete: isIncomplete } = await getJson("realm-list"));
  // A selected realm that has left the list stays selected, so that the page says why.
  if (!getSelection()) selectInitialRealm();
  getSelection()?.setRealmView(realms.find(({ id }) => id === getSelection().realm));
  renderRealms();
  return realms;
}

/** Returns to the selection from before a reload, if there is one. */
function selectInitialRealm() {
  const { selection, showsRecords = false, prefix = "" } = loadTabState();
  if (!selection) return selectCircle(realms.find((realm) => !realm.is_pending) ?? realms[0] ?? null, null);
  getElement(showsRecords ? "show-records" : "show-events").checked = true;
  getElement("prefix").value = prefix;
  selectCircle(selection.realmView, selection.circle, selection.path);
}

/** Returns the name of the realm `id` if it is one of the reader's, or else the start of the id. */
export function formatRealmName(id) {
  return formatUniqueName(realms.find((realm) => realm.id === id) ?? { id, name: null }, realms);
}

function renderRealms() {
  const realmsByName = Map.groupBy(realms, ({ name }) => name);
  const createItem = (realm) => {
    const onclick = () => {
      selectCircle(realm, null);
      renderRealms();
    };
    const label = formatUniqueName(realm, realmsByName.get(realm.name));
    const button = createNavigationButton(realm.id, label, getSelection()?.realm, onclick);
    if (realm.is_pending) button.append(createText("muted", " (invitation, not accepted)"));
    if (realm.settings.closed) button.append(" ", createPlaceholder("closed"));
    return createElement("li", {}, button, realm.is_pending ? createAcceptButton(realm) : "");
  };
  const items = realms.map(createItem);
  if (isIncomplete) items.push(createText("failure", "This list may lack realms that the node cannot serve yet."));
  updateChildren("realms", items.length ? items : [createText("muted", "None")]);
}
