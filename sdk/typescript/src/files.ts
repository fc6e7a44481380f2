/** Atomically replaces a private file, through symbolic links and keeping its owner. */

import {
  closeSync,
  fchownSync,
  fstatSync,
  fsyncSync,
  lstatSync,
  openSync,
  readlinkSync,
  renameSync,
  rmSync,
  type Stats,
  statSync,
  writeFileSync,
} from "node:fs";
import { dirname, isAbsolute } from "node:path";
import { generateHex } from "./keys.js";

const MAX_LINK_COUNT = 40;
const ROOT_USER_ID = 0;
/** The sticky bit and write permission for others, as on `/tmp`. */
const SHARED_DIRECTORY_MODE = 0o1002;

/** Returns the file at the end of `path`'s symbolic links, and the owners of those links. */
function resolveTarget(path: string): { target: string; previous?: Stats; linkOwners: number[] } {
  const linkOwners: number[] = [];
  for (let target = path; linkOwners.length <= MAX_LINK_COUNT;) {
    const previous = lstatSync(target, { throwIfNoEntry: false });
    if (!previous?.isSymbolicLink()) return { target, previous, linkOwners };
    linkOwners.push(previous.uid);
    const destination = readlinkSync(target);
    // `join` would remove `..` lexically, which is wrong below a linked directory.
    target = isAbsolute(destination) ? destination : `${dirname(target)}/${destination}`;
  }
  throw new Error(`${path} has more than ${MAX_LINK_COUNT} symbolic links`);
}

/**
 * Replaces `path` with a file of mode 0600. Another user can neither redirect the write to a third
 * party's file, nor obtain `text` by creating the file in advance in a directory such as `/tmp`.
 */
export function writePrivateFile(path: string, text: string): void {
  const { target, previous, linkOwners } = resolveTarget(path);
  if (previous && !previous.isFile() && !previous.isDirectory()) {
    throw new Error(`${path} is not a regular file`);
  }
  const temporaryPath = `${target}.${generateHex(8)}`;
  const descriptor = openSync(temporaryPath, "wx", 0o600);
  try {
    const userId = fstatSync(descriptor).uid;
    const owner = previous?.uid ?? userId;
    if (linkOwners.some((linkOwner) => ![userId, ROOT_USER_ID, owner].includes(linkOwner))) {
      throw new Error(`${path} is a symbolic link to a file of another user`);
    }
    const isShared = (~statSync(dirname(target)).mode & SHARED_DIRECTORY_MODE) === 0;
    if (isShared && ![userId, ROOT_USER_ID].includes(owner)) {
      throw new Error(`${target} belongs to user ${owner} in a shared directory`);
    }
    if (previous && owner !== userId) fchownSync(descriptor, owner, previous.gid);
    writeFileSync(descriptor, text);
    fsyncSync(descriptor);
    renameSync(temporaryPath, target);
  } finally {
    closeSync(descriptor);
    rmSync(temporaryPath, { force: true });
  }
}
