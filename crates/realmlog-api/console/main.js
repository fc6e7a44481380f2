// Signs in and refreshes the panels.

import { getJson, loadToken, removeToken, sleep } from "./api.js";
import { getElement } from "./dom.js";
import { formatName } from "./format.js";
import { refreshDenials, refreshGrants } from "./grants.js";
import { refreshRealms } from "./realms.js";
import { refreshStation } from "./station.js";

const REFRESH_INTERVAL_MS = 1000;
const SIGN_OUT_CODES = ["unauthenticated", "grant_revoked", "grant_expired"];

function showError(error) {
  Object.assign(getElement("error"), { hidden: !error, textContent: error?.message ?? "" });
}

function showSignIn() {
  removeToken();
  document.querySelector("main").remove();
  getElement("identity").textContent = "";
  getElement("sign-out").hidden = true;
  getElement("sign-in").hidden = false;
}

async function refreshPanels() {
  const [chain, node] = await Promise.all([getJson("chain"), getJson("node")]);
  const { id, name, grant } = chain.at(-1);
  const organization = formatName(node.organization_name, node.organization);
  getElement("identity").textContent = `${formatName(name, id)}, ${grant.kind} at ${organization}`;
  document.querySelector("main").hidden = getElement("sign-out").hidden = false;
  await Promise.all([refreshRealms().then(refreshStation), refreshGrants(grant), refreshDenials()]);
}

async function refreshUntilSignedOut() {
  for (;;) {
    try {
      if (!document.hidden) await refreshPanels();
      showError(null);
    } catch (error) {
      showError(error);
      if (SIGN_OUT_CODES.includes(error.code)) return;
    }
    await sleep(REFRESH_INTERVAL_MS);
  }
}

addEventListener("hashchange", () => location.reload());
getElement("sign-out").onclick = () => {
  removeToken();
  location.reload();
};
if (loadToken()) refreshUntilSignedOut().then(showSignIn);
else showSignIn();
