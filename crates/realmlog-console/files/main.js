// Signs in and refreshes the panels.

import { getJson, loadToken, removeToken, renewToken, sleep } from "./api.js";
import { getElement } from "./dom.js";
import { clearDrafts, hasUnsentText } from "./drafts.js";
import { formatName, formatTime } from "./format.js";
import { initializeForms } from "./forms.js";
import { refreshDenials, refreshGrants } from "./grants.js";
import { refreshRealms } from "./realms.js";
import { getSelection, selectCircle, setStaleReasons } from "./selection.js";
import { endSession, loadSigner } from "./session.js";
import { HAS_SIGN_IN } from "./settings.js";
import { refreshStation, showUnknownStation } from "./station.js";
import { clearTabState, setTabReader } from "./tab-state.js";

const REFRESH_INTERVAL_MS = 1000;
/** A refresh that takes longer marks the page as out of date while it continues. */
const MAX_REFRESH_DURATION_MS = 3000;
/** A revoked key may already have a replacement, whose token the command stores every second. */
const MAX_ATTEMPTS_AFTER_REVOCATION = 3;
const SESSION_END_MESSAGE = "Your session has ended.";
const SIGN_OUT_MESSAGES = {
  invalid_token: SESSION_END_MESSAGE,
  unauthenticated: "This sign-in link has expired, is incomplete or belongs to another organization.",
  grant_revoked: "The key that signed this link has been revoked.",
  grant_expired: "The key that signed this link has expired.",
};

let lastRefreshTime = null;

function showError(message) {
  Object.assign(getElement("error"), { hidden: !message, textContent: message ?? "" });
}

function showOutdatedPage(cause) {
  const age = lastRefreshTime ? ` This page shows the state of ${formatTime(lastRefreshTime)}.` : "";
  showError(cause + age);
  document.body.classList.add("outdated");
  showUnknownStation();
  setStaleReasons(() => "this node gives no current answer");
}

function showSignIn(message) {
  removeToken();
  showError(message);
  selectCircle(null, null);
  clearTabState();
  getElement("result").replaceChildren();
  [getElement("sign-in-link").hidden, getElement("sign-in-command").hidden] = [!HAS_SIGN_IN, HAS_SIGN_IN];
  document.querySelector("main").remove();
  getElement("identity").textContent = "";
  getElement("sign-out").hidden = true;
  getElement("sign-in").hidden = false;
}

async function refreshPanels() {
  const [chain, node] = await Promise.all([getJson("chain"), getJson("node")]);
  const { id, name, grant } = chain.at(-1);
  setTabReader(`${grant.person}/${grant.agent}`);
  const organization = formatName(node.organization_name, node.organization);
  getElement("identity").textContent = `${formatName(name, id)}, ${grant.kind} at ${organization}`;
  document.querySelector("main").hidden = getElement("sign-out").hidden = false;
  getSelection()?.refresh();
  const refreshes = [refreshRealms().then(refreshStation).then(setStaleReasons), refreshGrants(grant), refreshDenials(grant)];
  // No panel may be updated after a failure has been shown.
  await Promise.allSettled(refreshes);
  await Promise.all(refreshes);
  lastRefreshTime = Date.now();
  showError(null);
  document.body.classList.remove("outdated");
}

/** Returns why the reader must sign in again. */
async function refreshUntilSignedOut() {
  for (;;) {
    const timer = setTimeout(showOutdatedPage, MAX_REFRESH_DURATION_MS, "The node does not answer.");
    try {
      if (!document.hidden) await refreshPanels();
    } catch (error) {
      if (HAS_SIGN_IN && error.code in SIGN_OUT_MESSAGES) return SESSION_END_MESSAGE;
      if (error.code === "grant_expired" || error.code === "grant_revoked") {
        clearTimeout(timer);
        showOutdatedPage("The page waits for the renewal of its key.");
        if (await renewToken(error.code === "grant_revoked" ? MAX_ATTEMPTS_AFTER_REVOCATION : undefined)) continue;
      }
      if (error.code in SIGN_OUT_MESSAGES) return SIGN_OUT_MESSAGES[error.code];
      showOutdatedPage(error.code ? `The node cannot answer: ${error.message}.` : error.message);
    } finally {
      clearTimeout(timer);
    }
    await sleep(REFRESH_INTERVAL_MS);
  }
}

/** Returns why the reader must sign in again, or null if they have not signed in. */
async function runConsole() {
  if (!HAS_SIGN_IN) return loadToken() ? refreshUntilSignedOut() : null;
  try {
    await loadSigner();
  } catch (error) {
    return error.code === "invalid_token" ? null : error.message;
  }
  initializeForms();
  return refreshUntilSignedOut();
}

addEventListener("hashchange", () => location.reload());
getElement("sign-out").onclick = async () => {
  if (hasUnsentText() && !confirm("Sign out, and discard the text that is not saved yet?")) return;
  try {
    if (HAS_SIGN_IN) await endSession();
  } catch (error) {
    if (error.code !== "invalid_token") return alert(`You are still signed in: ${error.message}`);
  }
  removeToken();
  clearTabState();
  clearDrafts();
  location.reload();
};
getElement("view").oninput = () => getSelection()?.resetView();
runConsole().then(showSignIn);
