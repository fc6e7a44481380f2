/** Records a grant's lifetime in its `nonce`, where the issuer's signature covers it. */

import { generateHex } from "./keys.js";

const MARKER = Buffer.from("life").toString("hex");
const MAX_MILLISECONDS = 2 ** 48 - 1;

/** Returns 4 marker bytes, the milliseconds in 6 big-endian bytes, and 6 random bytes. */
export function generateGrantNonce(lifetimeMs: number | null): string {
  if (lifetimeMs === null) return generateHex(16);
  const milliseconds = Math.min(Math.max(Math.round(lifetimeMs), 0), MAX_MILLISECONDS);
  return MARKER + milliseconds.toString(16).padStart(12, "0") + generateHex(6);
}

export function decodeLifetime(nonce: string): number | null {
  return nonce.startsWith(MARKER) ? Number.parseInt(nonce.slice(8, 20), 16) : null;
}
