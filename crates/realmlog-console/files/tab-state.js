// What a tab keeps across a reload: its selection, and the circles that it has shown.

const STORAGE_KEY = "realmlog-tab-state";

export function loadTabState() {
  return JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "{}");
}

export function updateTabState(changes) {
  try {
    sessionStorage.setItem(STORAGE_KEY, JSON.stringify({ ...loadTabState(), ...changes }));
  } catch {
    // With a full storage, a reload only loses the selection.
  }
}

/** Discards the state of another reader. */
export function setTabReader(reader) {
  if (loadTabState().reader !== reader) sessionStorage.setItem(STORAGE_KEY, JSON.stringify({ reader }));
}

export function clearTabState() {
  sessionStorage.removeItem(STORAGE_KEY);
}
