// A form that writes one event at a time. The signed event belongs to its draft until it has a verdict.

import { createElement, createText, getElement, updateChildren } from "./dom.js";
import { getDraft, updateDraft } from "./drafts.js";
import { getSelection } from "./selection.js";
import { signWithFenceToken, waitForVerdict } from "./writes.js";

const MAX_QUOTED_CHARACTERS = 40;

function showResult(className, text) {
  updateChildren("result", [createText(className, text)]);
}

function quoteFields(fields) {
  const characters = [...Object.values(fields).join(": ")];
  return `"${characters.slice(0, MAX_QUOTED_CHARACTERS).join("")}${characters.length > MAX_QUOTED_CHARACTERS ? "…" : ""}"`;
}

export class WriteForm {
  #form;
  #notice = createElement("p", { className: "failure pending-write", role: "status", hidden: true });
  #options;
  /** The `{ fields, destination }` that is being signed or sent. */
  #sentWrite = null;
  /** Whether the form's text has been submitted for another destination meanwhile. */
  #hasUnsentSubmission = false;

  /** `signRequest(fields, destination)` returns the request. `describeRefusal(error)` returns why it was not saved. */
  constructor(formId, options) {
    [this.#form, this.#options] = [getElement(formId), options];
    this.#form.after(this.#notice);
    const { fields = {}, pendingWrite } = getDraft(formId);
    this.setFields(fields);
    this.#form.oninput = () => this.setFields({});
    this.#form.addEventListener("reset", () => updateDraft(formId, { fields: {} }));
    this.#form.onsubmit = (event) => {
      event.preventDefault();
      this.#submitWrite({ fields: this.getFields(), destination: options.getDestination() });
    };
    if (pendingWrite) this.#submitWrite(pendingWrite);
  }

  getFields() {
    const elements = [...this.#form.elements].filter(({ name }) => name);
    return Object.fromEntries(elements.map(({ name, value }) => [name, value]));
  }

  setFields(fields) {
    for (const [name, value] of Object.entries(fields)) this.#form.elements[name].value = value;
    updateDraft(this.#form.id, { fields: this.getFields() });
  }

  hasFields(fields) {
    return JSON.stringify(fields) === JSON.stringify(this.getFields());
  }

  isSending() {
    return this.#sentWrite !== null;
  }

  /** A write has a `request` if that was sent before a reload. */
  async #submitWrite({ fields, destination, request: earlierRequest }) {
    if (this.isSending()) {
      this.#hasUnsentSubmission = JSON.stringify({ fields, destination }) !== JSON.stringify(this.#sentWrite);
      if (!this.#hasUnsentSubmission) return showResult("muted", "Still sending…");
      return showResult("failure", `Not sent: ${quoteFields(this.#sentWrite.fields)} is still being sent.`);
    }
    [this.#sentWrite, this.#hasUnsentSubmission, this.#form.ariaBusy] = [{ fields, destination }, false, "true"];
    showResult("muted", "Sending…");
    const { successText, signRequest, handleReceipt, describeRefusal = ({ message }) => message } = this.#options;
    let verdict;
    try {
      let request = earlierRequest ?? (await signRequest(fields, destination));
      while (request) {
        updateDraft(this.#form.id, { pendingWrite: { fields, destination, request } });
        verdict = await this.#waitForVerdict(fields, request, request === earlierRequest);
        request = await signWithFenceToken(request, verdict);
      }
    } catch (error) {
      verdict = { status: "refused", error };
    }
    // Text that was typed meanwhile stays.
    const isUnchanged = this.hasFields(fields) && !this.#hasUnsentSubmission;
    const subject = isUnchanged ? "" : ` ${quoteFields(fields)}`;
    if (verdict.status === "committed") {
      if (isUnchanged) this.#form.reset();
      else handleReceipt?.(verdict.receipt, fields);
      showResult("success", `${successText}${subject}.${isUnchanged ? "" : " What the form holds now is not sent."}`);
    } else if (verdict.status === "unknown") {
      showResult("failure", `${quoteFields(fields)} may still be saved. Look for it before you send it again.`);
    } else {
      showResult("failure", `Not saved${subject}: ${describeRefusal(verdict.error)}`);
    }
    updateDraft(this.#form.id, { pendingWrite: null });
    [this.#sentWrite, this.#form.ariaBusy, this.#notice.hidden] = [null, null, true];
    getSelection()?.refresh();
  }

  #waitForVerdict(fields, request, mayCommit) {
    const [controller, text] = [new AbortController(), createElement("span")];
    const button = createElement("button", { type: "button", className: "action", onclick: () => controller.abort() }, "Stop waiting");
    this.#notice.replaceChildren(text, button);
    return waitForVerdict(request, mayCommit, controller.signal, (cause) => {
      text.textContent = `${quoteFields(fields)} has no answer yet, and is sent again until it has one: ${cause}`;
      this.#notice.hidden = false;
    });
  }
}
