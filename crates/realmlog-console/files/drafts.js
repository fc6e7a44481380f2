// What a tab keeps of its forms across a reload and a new sign-in: their text, and their writes without a verdict.

const STORAGE_KEY = "realmlog-drafts";

let drafts = {};
let isStored = true;

/** Discards the drafts of another person. */
export function loadDrafts(person) {
  const stored = JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "{}");
  drafts = stored.person === person ? stored : { person };
  storeDrafts();
  addEventListener("beforeunload", (event) => isStored || event.preventDefault());
}

/** Returns `{ fields, editedRecord, pendingWrite }`, each of which can be absent. */
export function getDraft(formId) {
  return drafts[formId] ?? {};
}

export function updateDraft(formId, changes) {
  drafts[formId] = { ...getDraft(formId), ...changes };
  storeDrafts();
}

export function hasUnsentText() {
  return Object.values(drafts).some(({ fields = {}, pendingWrite }) => pendingWrite || Object.values(fields).some(Boolean));
}

export function clearDrafts() {
  drafts = {};
  storeDrafts();
}

function storeDrafts() {
  try {
    sessionStorage.setItem(STORAGE_KEY, JSON.stringify(drafts));
    isStored = true;
  } catch {
    // An outdated draft could repeat a write. The browser asks before a reload instead.
    sessionStorage.removeItem(STORAGE_KEY);
    isStored = false;
  }
}
