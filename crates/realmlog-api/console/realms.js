// The realm list.

import { getJson } from "./api.js";
import { createElement, createText, updateChildren } from "./dom.js";
import { createNavigationButton, getSelection, selectCircle } from "./selection.js";

let realms = [];

/** Returns the reader's realms. */
export async function refreshRealms() {
  realms = await getJson("realms");
  const selectedId = getSelection()?.realm;
  if (!realms.some(({ id }) => id === selectedId)) {
    selectCircle((realms.find((realm) => !realm.is_pending) ?? realms[0])?.id ?? null, null);
  }
  renderRealms();
  return realms;
}

function renderRealms() {
  const createItem = (realm) => {
    const onclick = () => {
      selectCircle(realm.id, null);
      renderRealms();
    };
    const button = createNavigationButton(realm, getSelection()?.realm, onclick);
    if (realm.is_pending) button.append(createText("muted", " (invitation, not accepted)"));
    return createElement("li", {}, button);
  };
  updateChildren("realms", realms.length ? realms.map(createItem) : [createText("muted", "None")]);
}
