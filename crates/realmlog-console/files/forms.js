// The controls that write. They exist only after a sign-in at an access server.

import { postJson } from "./api.js";
import { createElement, createText, getElement, updateChildren } from "./dom.js";
import { formatName } from "./format.js";
import { getSelection } from "./selection.js";
import { getSigner } from "./session.js";
import { issueAgent, postMessage, putRecord } from "./writes.js";

/** The `{ realm, circle, key, version }` whose value the form holds, or null for a new record. */
let editedRecord = null;

/** Runs `action` once at a time, and shows the message that it returns or its failure. */
async function runAction(button, action) {
  if (button.ariaBusy) return;
  button.ariaBusy = "true";
  updateChildren("result", [createText("muted", "Sending…")]);
  const result = await action().then((text) => createText("success", text), (error) => createText("failure", error.message));
  updateChildren("result", [result]);
  button.ariaBusy = null;
  getSelection()?.refresh();
}

function createActionButton(label, title, action) {
  const button = createElement("button", { className: "action", title }, label);
  button.onclick = () => runAction(button, action);
  return button;
}

export function createAcceptButton({ id, name }) {
  if (!getSigner()) return "";
  const accept = () => postJson("/access/acceptances", { realm: id }).then(() => `Accepted ${formatName(name, id)}.`);
  return createActionButton("Accept", `Accept realm ${id}`, accept);
}

/** This browser's own key is revoked by signing out. */
export function createRevokeButton({ id, name, grant }) {
  const { session, grant: ownGrant } = getSigner() ?? {};
  if (!session) return "";
  if (grant.subject_key === ownGrant.subject_key) return createText("muted", "this browser");
  if (grant.subject_key === session.hosting_key) return createText("muted", "access server");
  return createActionButton("Revoke", `Revoke grant ${id}`, async () => {
    if (!confirm(`Revoke ${formatName(name, id)}? This cannot be undone.`)) return "";
    await postJson("/access/revocations", { grant: id });
    return `Revoked ${formatName(name, id)}.`;
  });
}

/** A text area would change a carriage return, and cannot hold binary data. */
export function createEditButton(realm, { id, circle, key, version, value }) {
  if (!getSigner() || key === null || value?.text === undefined || /[\r\0]/.test(value.text)) return "";
  const onclick = () => {
    editedRecord = { realm, circle, key, version };
    [getElement("record-key").value, getElement("record-value").value] = [key, value.text];
    renderForms();
    getElement("record-value").focus();
  };
  return createElement("button", { className: "action", title: `Edit version ${version} of ${id}`, onclick }, "Edit");
}

/** Shows the form of the current view, with the circle that it writes to. */
export function renderForms() {
  const selection = getSelection();
  const [isWritable, showsRecords] = [Boolean(getSigner() && selection?.isWritable()), getElement("show-records").checked];
  getElement("post-form").hidden = !isWritable || showsRecords;
  getElement("record-form").hidden = !isWritable || !showsRecords;
  if (!isWritable) return;
  if (editedRecord && editedRecord.realm !== selection.realm) getElement("record-form").reset();
  const path = selection.getCirclePath(selection.circle ?? selection.realm);
  updateChildren("post", [document.createTextNode(`Post to ${path}`)]);
  const label = editedRecord ? `Save in ${selection.getCirclePath(editedRecord.circle)}` : `Create in ${path}`;
  updateChildren("save", [document.createTextNode(label)]);
  getElement("record-key").readOnly = editedRecord !== null;
}

function handleSubmission(formId, action) {
  const form = getElement(formId);
  form.onsubmit = (event) => {
    event.preventDefault();
    const content = () => JSON.stringify([...new FormData(form)]);
    const submitted = content();
    runAction(form, async () => {
      const message = await action(new FormData(form));
      // Text that was typed meanwhile stays.
      if (content() === submitted) form.reset();
      return message;
    });
  };
}

async function saveRecord(fields) {
  const selection = getSelection();
  const { realm, circle, key, version } = editedRecord ?? { ...selection, key: fields.get("key"), version: "absent" };
  try {
    await putRecord(realm, circle ?? realm, key, getElement("record-value").value, version);
  } catch (error) {
    if (error.code !== "version_conflict") throw error;
    const cause = version === "absent" ? "this record exists" : "someone has changed this record";
    throw new Error(`Not saved: ${cause}. Select it and choose Edit to start from its current value.`);
  }
  return "Saved.";
}

function openAgentDialog() {
  const selection = getSelection();
  const createLabel = ({ id }) => {
    const value = `${selection.realm}/${id}`;
    const checkbox = createElement("input", { type: "checkbox", name: "circle", value, checked: id === selection.circle });
    return createElement("label", {}, selection.getCirclePath(id), checkbox);
  };
  getElement("agent-circles").replaceChildren(...(selection?.circles ?? []).map(createLabel));
  getElement("agent-dialog").showModal();
}

async function downloadAgent(fields) {
  getElement("agent-dialog").close();
  const credential = await issueAgent({
    name: fields.get("name"),
    circles: fields.getAll("circle").map((value) => value.split("/")),
    can_write: fields.has("can_write"),
    lifetime_days: Number(fields.get("lifetime_days")),
  });
  const href = URL.createObjectURL(new Blob([credential], { type: "application/json" }));
  createElement("a", { href, download: `${fields.get("name")}.json` }).click();
  return "Issued. The downloaded file holds the only copy of the agent's key.";
}

export function initializeForms() {
  handleSubmission("post-form", async () => {
    const { realm, circle } = getSelection();
    await postMessage(realm, circle ?? realm, getElement("message").value);
    return "Posted.";
  });
  handleSubmission("record-form", saveRecord);
  handleSubmission("agent-form", downloadAgent);
  getElement("record-form").onreset = () => {
    editedRecord = null;
    renderForms();
  };
  Object.assign(getElement("new-agent"), { hidden: false, onclick: openAgentDialog });
  getElement("cancel-agent").onclick = () => getElement("agent-dialog").close();
  const { mcp_url } = getSigner().session;
  if (mcp_url) getElement("mcp-url").append("Hosted agents connect to ", createElement("code", {}, mcp_url));
}
