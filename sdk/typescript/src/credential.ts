/** A signing key with its evidence bundle, and the file that holds them. */

import { readFileSync } from "node:fs";
import { decode, encode } from "./borsh.js";
import { RealmlogError } from "./errors.js";
import { writePrivateFile } from "./files.js";
import { SigningKey } from "./keys.js";
import {
  BUNDLE,
  computeHash,
  defineSigned,
  EVIDENCE,
  GRANT,
  type Grant,
  type Identity,
  READ_TOKEN,
  type StateProof,
} from "./protocol.js";
import { describeFileError } from "./redaction.js";
import { decodeLifetime } from "./signed-lifetime.js";
import { getTimeAfter } from "./types.js";

const FILE_VERSION = 1;

/** The key of a person or agent, and the evidence that its organization authorized it. */
export class Credential {
  readonly grant: Grant;
  readonly grantId: string;
  /** The scopes of the chain's grants, as text that can be compared. */
  readonly scopeText: string;
  /** The unverified proof that the organization has committed `grant`. */
  readonly proof: StateProof;
  readonly evidenceId: string;
  readonly identity: Identity;
  /** The earliest expiry from the person downward. */
  readonly expiresAt: number | null;
  /** The lifetime of the signer's own grant. Unless given, the one that the issuer signed, if any. */
  readonly lifetimeMs: number | null;

  constructor(
    readonly key: SigningKey,
    readonly bundle: Buffer,
    lifetimeMs?: number | null,
  ) {
    const objects = decode(BUNDLE, bundle);
    const lastObject = objects.at(-1);
    if (!(lastObject && "grant" in lastObject)) throw new TypeError("the bundle has no last grant");
    this.grant = lastObject.grant.grant.content;
    this.grantId = computeHash(GRANT, this.grant);
    this.scopeText = JSON.stringify(
      objects.flatMap((object) => ("grant" in object ? object.grant.grant.content.scope : [])),
    );
    this.proof = lastObject.grant.proof;
    this.evidenceId = computeHash(EVIDENCE, lastObject);
    this.identity = { organization: this.grant.organization, person: this.grant.person };
    if (this.grant.subject_key !== key.publicKey) {
      throw new TypeError(`the key is not the subject of grant ${this.grantId}`);
    }
    const expiries = objects
      .flatMap((object) => ("grant" in object ? object.grant.grant.content : []))
      .filter((grant) => grant.kind !== "administrator" || grant === this.grant)
      .flatMap((grant) => (grant.expires_at === null ? [] : Number(grant.expires_at)));
    this.expiresAt = expiries.length > 0 ? Math.min(...expiries) : null;
    const signedMs = decodeLifetime(this.grant.nonce) ?? null;
    this.lifetimeMs = this.grant.expires_at === null ? null : (lifetimeMs ?? signedMs);
  }

  /** Reads a credential file, as `realmlog grant issue` writes it. */
  static load(path: string): Credential {
    try {
      const { version, secret_key, bundle, lifetime_ms } = JSON.parse(readFileSync(path, "utf8"));
      if (version !== FILE_VERSION) throw new TypeError(`unsupported version ${version}`);
      const signed = new Credential(new SigningKey(secret_key), Buffer.from(bundle, "base64"));
      // No signature covers `lifetime_ms`, so a value that the grant rules out is ignored.
      const isValid = lifetime_ms && lifetime_ms <= (signed.lifetimeMs ?? 0);
      return isValid ? new Credential(signed.key, signed.bundle, lifetime_ms) : signed;
    } catch (error) {
      const message = `cannot load credential file ${describeFileError(path, error)}`;
      throw new RealmlogError("invalid_request", message);
    }
  }

  /** Replaces `path` atomically with a credential file of mode 0600 that has the same owner. */
  save(path: string): void {
    const document = JSON.stringify({
      version: FILE_VERSION,
      secret_key: this.key.exportSeed(),
      bundle: this.bundle.toString("base64"),
      lifetime_ms: this.lifetimeMs && Math.round(this.lifetimeMs),
    });
    writePrivateFile(path, document);
  }

  /** Returns whether `expiresAt` has passed, by the local clock. */
  isExpired(): boolean {
    return this.expiresAt !== null && Date.now() >= this.expiresAt;
  }

  /** Returns whether `other` is a key of the same person or agent. */
  hasSameActor({ grant }: Credential): boolean {
    return grant.person === this.grant.person && grant.agent === this.grant.agent;
  }

  /** Returns a bearer token that reads as this signer for `lifetimeMs`. */
  createReadToken(lifetimeMs: number): string {
    const token = this.key.signObject(READ_TOKEN, {
      evidence_id: this.evidenceId,
      audience: this.identity.organization,
      expires_at: getTimeAfter(lifetimeMs),
    });
    return encode(defineSigned(READ_TOKEN), token).toString("base64url");
  }
}
