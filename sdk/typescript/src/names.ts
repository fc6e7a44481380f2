/** The rules for names, keys and ids, which all clients share. */

import { RealmlogError } from "./errors.js";

const MAX_NAME_BYTES = 256;
const MAX_KEY_BYTES = 2048;

export interface NamedView {
  id: string;
  name: string | null;
}

/** Unlike `Buffer.from`, this does not replace an unpaired surrogate. */
export function encodeText(subject: string, text: string): Buffer {
  if (/\p{Surrogate}/u.test(text)) {
    throw new RealmlogError("invalid_request", `${subject} has an unpaired surrogate`);
  }
  return Buffer.from(text);
}

function isId(text: string): boolean {
  return /^[0-9a-f]{64}$/i.test(text);
}

export function parseId(subject: string, text: string): string {
  if (isId(text)) return text.toLowerCase();
  throw new RealmlogError("invalid_request", `${subject} "${text}" is not 64 hexadecimal digits`);
}

export function checkCircleName(name: string): void {
  const byteCount = encodeText("the name", name).length;
  const hasReservedCharacter = name.includes("/") || name.includes("\0");
  if (byteCount === 0 || byteCount > MAX_NAME_BYTES || hasReservedCharacter || isId(name)) {
    const rule = `have 1 to ${MAX_NAME_BYTES} bytes, no "/" or NUL, and not be an id`;
    const quoted = JSON.stringify(name.slice(0, MAX_NAME_BYTES));
    throw new RealmlogError("invalid_request", `name ${quoted} must ${rule}`);
  }
}

export function checkRecordKey(key: string): void {
  const byteCount = encodeText("the key", key).length;
  if (byteCount > MAX_KEY_BYTES || key.includes("\0")) {
    const rule = `have at most ${MAX_KEY_BYTES} bytes and no NUL`;
    const message = `a record key must ${rule}; this one has ${byteCount} bytes`;
    throw new RealmlogError("invalid_request", message);
  }
}

/** Selects by id, by 8 or more digits of it, or by name. A name never captures a whole id. */
export function selectByName<T extends NamedView>(kind: string, reference: string, views: T[]): T {
  const matches = views.filter(
    ({ id, name }) =>
      (reference.length >= 8 && id.startsWith(reference.toLowerCase())) ||
      (name === reference && !isId(reference)),
  );
  if (matches.length === 1) return matches[0];
  if (matches.length === 0) {
    throw new RealmlogError("not_found", `no ${kind} "${reference}" is visible to this credential`);
  }
  const ids = matches.map((view) => view.id).join(" or ");
  throw new RealmlogError("invalid_request", `${kind} "${reference}" is ambiguous; use ${ids}`);
}

/** Rejects an empty last name, as after an unset variable: it would select the parent circle. */
export function splitCirclePath(path: string): string[] {
  if (!path.endsWith("/")) return path.split("/");
  throw new RealmlogError("invalid_request", `circle path "${path}" ends with an empty name`);
}

/** Follows `references` from the root circle. A single whole id can be at any depth. */
export function selectCircle(
  realmId: string,
  references: string[],
  views: (NamedView & { parent: string | null })[],
): string {
  if (references.length === 1 && isId(references[0])) {
    return selectByName("circle", references[0], views).id;
  }
  let circleId = realmId;
  for (const reference of references) {
    const children = views.filter((view) => view.parent === circleId);
    circleId = selectByName("circle", reference, children).id;
  }
  return circleId;
}
