/** A signing key with its evidence bundle, and the file that holds them. */

import { readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { resolve } from "node:path";
import { decode, encode } from "./borsh.js";
import { RealmlogError } from "./errors.js";
import { generateHex, SigningKey } from "./keys.js";
import {
  BUNDLE,
  computeHash,
  defineSigned,
  EVIDENCE,
  GRANT,
  type Grant,
  type Identity,
  READ_TOKEN,
} from "./protocol.js";
import { getTimeAfter } from "./types.js";

const FILE_VERSION = 1;
const TOKEN_LIFETIME_MS = 3_600_000;
const RELOAD_INTERVAL_MS = 1000;

/** The key of a person or agent, and the evidence that its organization authorized it. */
export class Credential {
  readonly grant: Grant;
  readonly grantId: string;
  readonly evidenceId: string;
  readonly identity: Identity;

  constructor(
    readonly key: SigningKey,
    readonly bundle: Buffer,
  ) {
    const lastObject = decode(BUNDLE, bundle).at(-1);
    if (!(lastObject && "grant" in lastObject)) throw new TypeError("the bundle has no last grant");
    this.grant = lastObject.grant.grant.content;
    this.grantId = computeHash(GRANT, this.grant);
    this.evidenceId = computeHash(EVIDENCE, lastObject);
    this.identity = { organization: this.grant.organization, person: this.grant.person };
    if (this.grant.subject_key !== key.publicKey) {
      throw new TypeError(`the key is not the subject of grant ${this.grantId}`);
    }
  }

  /** Reads a credential file, as `realmlog grant issue` writes it. */
  static load(path: string): Credential {
    try {
      const { version, secret_key, bundle } = JSON.parse(readFileSync(path, "utf8"));
      if (version !== FILE_VERSION) throw new TypeError(`unsupported version ${version}`);
      return new Credential(new SigningKey(secret_key), Buffer.from(bundle, "base64"));
    } catch (error) {
      // A SyntaxError quotes the file, which holds the secret key.
      const reason = error instanceof SyntaxError ? "invalid JSON" : error;
      throw new RealmlogError("invalid_request", `cannot load credential file ${path}: ${reason}`);
    }
  }

  /** Replaces `path` atomically with a credential file of mode 0600. */
  save(path: string): void {
    const document = JSON.stringify({
      version: FILE_VERSION,
      secret_key: this.key.exportSeed(),
      bundle: this.bundle.toString("base64"),
    });
    const temporaryPath = `${path}.${generateHex(8)}`;
    try {
      writeFileSync(temporaryPath, document, { mode: 0o600, flag: "wx", flush: true });
      renameSync(temporaryPath, path);
    } finally {
      rmSync(temporaryPath, { force: true });
    }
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

/** A client's current credential and read token. It follows renewals of a credential file. */
export class Signer {
  #credential: Credential;
  #path?: string;
  #loadedAt = performance.now();
  #token?: { authorization: string; evidenceId: string; renewalTime: number };

  constructor(source: Credential | string) {
    this.#credential = typeof source === "string" ? Credential.load(source) : source;
    if (typeof source === "string") this.#path = resolve(source);
  }

  getCredential(): Credential {
    if (this.#path && performance.now() - this.#loadedAt >= RELOAD_INTERVAL_MS) {
      this.#loadedAt = performance.now();
      try {
        this.#credential = Credential.load(this.#path);
      } catch {
        // A missing or partly written file does not invalidate the loaded grant.
      }
    }
    return this.#credential;
  }

  setCredential(credential: Credential): void {
    this.#credential = credential;
    this.#path = undefined;
  }

  getAuthorization(): string {
    const credential = this.getCredential();
    const { evidenceId } = credential;
    if (this.#token?.evidenceId !== evidenceId || Date.now() >= this.#token.renewalTime) {
      const authorization = `Bearer ${credential.createReadToken(TOKEN_LIFETIME_MS)}`;
      this.#token = { authorization, evidenceId, renewalTime: getTimeAfter(TOKEN_LIFETIME_MS / 2) };
    }
    return this.#token.authorization;
  }
}
