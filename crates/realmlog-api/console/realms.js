// The realm list.

import { getJson } from "./api.js";
import { createElement, createText, updateChildren } from "./dom.js";
import { createNavigationButton, getSelection, selectCircle } from "./selection.js";

let realms = [];

/** Returns the reader's realms. */
export async function refreshRealms() {
  realms = await getJson("realms");
  const selectedId = getSelection()?.realm;
  if (!realms.some(({ id }) => id === selectedId)) selectCircle(realms[0]?.id ?? null, null);
  renderRealms();
  return realms;
}

function renderRealms() {
  const createItem = (realm) => {
    const onclick = () => {
      selectCircle(realm.id, null);
      renderRealms();
    };
    return createElement("li", {}, createNavigationButton(realm, getSelection()?.realm, onclick));
  };
  updateChildren("realms", realms.length ? realms.map(createItem) : [createText("muted", "None")]);
}
