/** Converts between commit numbers and the tokens of a realm that has lost history. */

import { RealmlogError } from "./errors.js";
import { MAX_ENTRIES_PER_COMMIT } from "./protocol.js";
import type { Generation, Head } from "./types.js";

/** A token that lies this far beyond the head has the offset of another generation. */
const MAX_COMMIT_DISTANCE = 500_000;

export function encodeCommit(generation: Generation | undefined, number: number): number {
  return generation && number >= generation.first_commit ? number + generation.offset : number;
}

export function isSameGeneration(left?: Generation, right?: Generation): boolean {
  return left?.offset === right?.offset;
}

export function isLost(generation: Generation | undefined, token: number): boolean {
  if (!generation) return false;
  return token >= generation.first_commit && token < generation.first_commit + generation.offset;
}

/** Returns whether `token` is of the lost history, or of an earlier generation. */
export function isReplaced(
  generation: Generation | undefined,
  token: number,
  headNumber: number,
): boolean {
  if (!generation) return false;
  return isLost(generation, token) || token - generation.offset - headNumber >= MAX_COMMIT_DISTANCE;
}

/** Returns the version that events and proofs hold for `token`. */
export function decodeVersion(
  generation: Generation | undefined,
  token: number,
  headNumber: number,
): number {
  const commit = Math.floor(token / MAX_ENTRIES_PER_COMMIT);
  if (!generation || commit < generation.first_commit) return token;
  if (isReplaced(generation, commit, headNumber)) {
    const message = `version ${token} is of a lost history; read the record again`;
    throw new RealmlogError("invalid_cursor", message);
  }
  return token - generation.offset * MAX_ENTRIES_PER_COMMIT;
}

/** Returns the `min_commit` with which a later read reflects `head`. */
export function computeMinCommit(head: Head): number {
  return encodeCommit(head.generation, head.commit_number);
}

/** Returns the cursor after which the next commit begins. */
export function computeCursor(head: Head): string {
  return `${computeMinCommit(head)}.${MAX_ENTRIES_PER_COMMIT - 1}`;
}
