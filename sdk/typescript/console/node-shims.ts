/** Replaces what the encodings use of Node.js. A browser's own SHA-256 is asynchronous. */

import { sha256 } from "@noble/hashes/sha2";
import { bytesToHex } from "@noble/hashes/utils";

export { Buffer } from "buffer/index.js";

export function hash(_algorithm: "sha256", data: Uint8Array): string {
  return bytesToHex(sha256(data));
}
