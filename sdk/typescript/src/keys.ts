/** Ed25519 keys and random bytes, from Node.js's OpenSSL. */

import {
  createHash,
  createPrivateKey,
  createPublicKey,
  type KeyObject,
  randomBytes,
  sign,
  verify,
} from "node:crypto";
import { ed25519 } from "@noble/curves/ed25519";
import { bytesToNumberLE } from "@noble/curves/utils";
import { InvalidResponseError } from "./errors.js";
import { computeHash, type Domain, type Signed } from "./protocol.js";

// The DER headers of RFC 8410 that precede a raw 32-byte key.
const PRIVATE_KEY_HEADER = "302e020100300506032b657004220420";
const PUBLIC_KEY_HEADER = "302a300506032b6570032100";
const MAX_CACHED_SIGNATURES = 4096;

const RANDOM_POOL_BYTES = 4096;
let randomDigits = "";

/** Draws from a pool, because each `randomBytes` call has a high fixed cost. */
export function generateHex(byteCount: number): string {
  if (randomDigits.length < byteCount * 2) {
    randomDigits = randomBytes(RANDOM_POOL_BYTES).toString("hex");
  }
  const digits = randomDigits.slice(0, byteCount * 2);
  randomDigits = randomDigits.slice(byteCount * 2);
  return digits;
}

/** A private key. Logging it does not reveal the seed. */
export class SigningKey {
  readonly publicKey: string;
  readonly #seed: string;
  readonly #key: KeyObject;

  constructor(seed = randomBytes(32).toString("hex")) {
    const key = Buffer.from(PRIVATE_KEY_HEADER + seed, "hex");
    this.#seed = seed;
    this.#key = createPrivateKey({ key, format: "der", type: "pkcs8" });
    const publicKey = createPublicKey(this.#key).export({ format: "der", type: "spki" });
    this.publicKey = publicKey.toString("hex").slice(PUBLIC_KEY_HEADER.length);
  }

  exportSeed(): string {
    return this.#seed;
  }

  signObject<T>(domain: Domain<T>, content: NoInfer<T>): Signed<T> & { hash: string } {
    const hash = computeHash(domain, content);
    const signature = sign(null, Buffer.from(hash, "hex"), this.#key).toString("hex");
    return { content, hash, signature };
  }
}

/** Applies the ZIP-215 rules of docs/merkle.md. All arguments are hexadecimal. */
export function isValidSignature(publicKey: string, message: string, signature: string): boolean {
  const der = Buffer.from(PUBLIC_KEY_HEADER + publicKey, "hex");
  const key = createPublicKey({ key: der, format: "der", type: "spki" });
  // OpenSSL accepts every honest signature, but not all valid ones.
  return (
    verify(null, Buffer.from(message, "hex"), key, Buffer.from(signature, "hex")) ||
    checkCofactoredEquation(publicKey, message, signature)
  );
}

/** `ed25519.verify` would hash the canonical encoding of R instead of the received one. */
function checkCofactoredEquation(publicKey: string, message: string, signature: string): boolean {
  const { Point, CURVE } = ed25519;
  const commitment = signature.slice(0, 64);
  const digest = createHash("sha512")
    .update(commitment + publicKey + message, "hex")
    .digest();
  try {
    const key = Point.fromHex(publicKey);
    const scalar = bytesToNumberLE(Buffer.from(signature.slice(64), "hex"));
    const sum = Point.fromHex(commitment, true)
      .add(key.multiplyUnsafe(bytesToNumberLE(digest) % CURVE.n))
      .subtract(Point.BASE.multiplyUnsafe(scalar));
    return !key.isSmallOrder() && sum.isSmallOrder();
  } catch {
    // A point does not decode, or the scalar is not below the group order.
    return false;
  }
}

const verifiedSignatures = new Set<string>();

/** Successes are cached, because one signature covers a whole batch of receipts. */
export function verifySignature<T>(publicKey: string, domain: Domain<T>, signed: Signed<T>): void {
  const hash = computeHash(domain, signed.content);
  const cacheKey = publicKey + hash + signed.signature;
  if (verifiedSignatures.has(cacheKey)) return;
  if (!isValidSignature(publicKey, hash, signed.signature)) {
    throw new InvalidResponseError(`key ${publicKey} did not sign ${hash}`);
  }
  if (verifiedSignatures.size >= MAX_CACHED_SIGNATURES) verifiedSignatures.clear();
  verifiedSignatures.add(cacheKey);
}
