// The controls that write. They exist only after a sign-in at an access server.

import { postJson } from "./api.js";
import { createElement, createText, getElement, updateChildren } from "./dom.js";
import { getDraft, loadDrafts, updateDraft } from "./drafts.js";
import { formatName } from "./format.js";
import { getSelection } from "./selection.js";
import { getSigner } from "./session.js";
import { WriteForm } from "./write-form.js";
import { computeVersion, convertVersion, issueAgent, signPost, signPut } from "./writes.js";

let recordForm = null;

/** Returns the `{ realm, circle, path, version, savedVersion, fields }` from which the form's text started, or null for a new record. */
function getEditedRecord() {
  return getDraft("record-form").editedRecord ?? null;
}

function setEditedRecord(editedRecord) {
  updateDraft("record-form", { editedRecord });
  renderForms();
}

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
    if (recordForm.isSending()) return updateChildren("result", [createText("failure", "The form's record is still being sent.")]);
    const hasTypedText = !recordForm.hasFields(getEditedRecord()?.fields ?? { key: "", value: "" });
    if (hasTypedText && !confirm("Replace the text that you have typed with this record's value?")) return;
    const fields = { key, value: value.text };
    recordForm.setFields(fields);
    setEditedRecord({ realm, circle, path: getSelection().getCirclePath(circle), version, fields });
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
  const editedRecord = getEditedRecord();
  const path = selection.getCirclePath(selection.circle ?? selection.realm);
  updateChildren("post", [document.createTextNode(`Post to ${path}`)]);
  const label = `${editedRecord && editedRecord.version !== "absent" ? "Save" : "Create"} in ${editedRecord?.path ?? path}`;
  updateChildren("save", [document.createTextNode(label)]);
  getElement("record-key").readOnly = editedRecord !== null;
}

function getSelectedCircle() {
  const { realm, circle } = getSelection();
  return { realm, circle: circle ?? realm };
}

function getRecordDestination() {
  const { realm, circle } = getEditedRecord() ?? getSelectedCircle();
  return { realm, circle };
}

async function signRecord({ key, value }, { realm, circle }) {
  const { version = "absent", savedVersion } = getEditedRecord() ?? {};
  const expected = savedVersion ?? (version === "absent" ? version : await convertVersion(realm, version));
  return signPut(realm, circle, key, value, expected);
}

/** Text that was typed during the save continues from the saved version. */
function recordSavedVersion(receipt, fields) {
  const record = getEditedRecord();
  if (record) setEditedRecord({ ...record, version: null, savedVersion: computeVersion(receipt), fields });
}

function describeRecordRefusal({ code, message }) {
  if (code !== "version_conflict") return message;
  const [record, advice] = [getEditedRecord(), "Copy your text, select the record and choose Edit to start from its current value."];
  if (!record || record.version === "absent") return `this record exists. ${advice}`;
  setEditedRecord({ ...record, version: "absent", savedVersion: null });
  return `someone has changed this record. ${advice} If it was deleted, choose Create.`;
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
  loadDrafts(getSigner().grant.person);
  const signMessage = ({ text }, { realm, circle }) => signPost(realm, circle, text);
  new WriteForm("post-form", { successText: "Posted", getDestination: getSelectedCircle, signRequest: signMessage });
  recordForm = new WriteForm("record-form", {
    successText: "Saved",
    getDestination: getRecordDestination,
    signRequest: signRecord,
    describeRefusal: describeRecordRefusal,
    handleReceipt: recordSavedVersion,
  });
  getElement("record-form").onreset = () => setEditedRecord(null);
  const agentForm = getElement("agent-form");
  agentForm.onsubmit = (event) => {
    event.preventDefault();
    runAction(agentForm, () => downloadAgent(new FormData(agentForm)).then((text) => (agentForm.reset(), text)));
  };
  Object.assign(getElement("new-agent"), { hidden: false, onclick: openAgentDialog });
  getElement("cancel-agent").onclick = () => getElement("agent-dialog").close();
  const { mcp_url } = getSigner().session;
  if (mcp_url) getElement("mcp-url").append("Hosted agents connect to ", createElement("code", {}, mcp_url));
}
