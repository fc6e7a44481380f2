/** A client's current credential and read token, and the wait for their renewal. */

import { statSync } from "node:fs";
import { resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Connection, Request } from "./connection.js";
import { Credential } from "./credential.js";
import { RealmlogError } from "./errors.js";
import { getTimeAfter } from "./types.js";

const TOKEN_LIFETIME_MS = 3_600_000;
const RELOAD_INTERVAL_MS = 1000;
/** How long requests wait for the renewal of a grant that expired in use, as during a suspend. */
const RENEWAL_TIMEOUT_MS = 10_000;
const RENEWAL_POLL_INTERVAL_MS = 100;
const GRANT_ERROR_CODES = ["grant_expired", "grant_revoked", "unknown_grant"];

/** Returns whether `error` says that a grant of the signer's chain has ended. */
export function isGrantError(error: unknown): error is RealmlogError {
  return error instanceof RealmlogError && GRANT_ERROR_CODES.includes(error.code);
}

/** A credential, and the state that is discarded with it. */
interface CredentialState {
  credential: Credential;
  wasExpiredAtStart: boolean;
  renewalDeadline?: number;
  token?: { authorization: string; renewalTime: number };
}

function createState(credential: Credential): CredentialState {
  return { credential, wasExpiredAtStart: false };
}

/** Holds the credential in use, and follows renewals of a credential file. */
export class Signer {
  renewerCount = 0;
  #state: CredentialState;
  #path?: string;
  #loadedAt = performance.now();

  constructor(source: Credential | string) {
    const credential = typeof source === "string" ? Credential.load(source) : source;
    this.#state = { credential, wasExpiredAtStart: credential.isExpired() };
    // A pipe can be read only once.
    if (typeof source === "string" && statSync(source).isFile()) this.#path = resolve(source);
  }

  getCredential(): Credential {
    const isStale = performance.now() - this.#loadedAt >= RELOAD_INTERVAL_MS;
    return isStale ? this.reloadCredential() : this.#state.credential;
  }

  /** Reads the followed file now, if there is one. */
  reloadCredential(): Credential {
    this.#loadedAt = performance.now();
    const { credential } = this.#state;
    try {
      const loaded = this.#path ? Credential.load(this.#path) : credential;
      if (loaded.evidenceId !== credential.evidenceId) this.#state = createState(loaded);
    } catch {
      // A missing or partly written file does not invalidate the loaded grant.
    }
    return this.#state.credential;
  }

  setCredential(credential: Credential): void {
    this.#state = createState(credential);
    this.#path = undefined;
  }

  getAuthorization(): string {
    const credential = this.getCredential();
    const state = this.#state;
    if (!state.token || Date.now() >= state.token.renewalTime) {
      const authorization = `Bearer ${credential.createReadToken(TOKEN_LIFETIME_MS)}`;
      state.token = { authorization, renewalTime: getTimeAfter(TOKEN_LIFETIME_MS / 2) };
    }
    return state.token.authorization;
  }

  /** Sends a read with the current token, and again after a renewal. */
  async fetchJson<T>(connection: Connection, request: Request): Promise<T> {
    for (;;) {
      const authorization = this.getAuthorization();
      try {
        return await connection.fetchJson<T>({ ...request, authorization });
      } catch (error) {
        if (!(await this.waitForAuthorization(authorization, error))) throw error;
      }
    }
  }

  /**
   * Returns whether a request that `used` signed, and that failed with `error`, can be repeated
   * with a newer credential. After an expiry it waits for a renewal that is expected.
   */
  async waitForRenewal(used: Credential, error: unknown): Promise<boolean> {
    if (!isGrantError(error)) return false;
    // The control realm drops expired grants, and then reports them as unknown.
    const hasExpired =
      error.code === "grant_expired" || (error.code === "unknown_grant" && used.isExpired());
    while (this.reloadCredential().evidenceId === used.evidenceId) {
      if (!(hasExpired && this.#expectsRenewal())) return false;
      await sleep(RENEWAL_POLL_INTERVAL_MS);
    }
    return hasExpired || this.#state.credential.hasSameActor(used);
  }

  /** Like `waitForRenewal`, for a read with the header `used`, whose token can expire. */
  async waitForAuthorization(used: string | undefined, error: unknown): Promise<boolean> {
    const credential = this.getCredential();
    if (used === this.getAuthorization()) return this.waitForRenewal(credential, error);
    const hasTokenExpired = error instanceof RealmlogError && error.code === "unauthenticated";
    return hasTokenExpired || isGrantError(error);
  }

  /** Nothing renews a file that was expired at the start and has not changed since. */
  #expectsRenewal(): boolean {
    const state = this.#state;
    if (!(this.renewerCount > 0 || (this.#path && !state.wasExpiredAtStart))) return false;
    state.renewalDeadline ??= performance.now() + RENEWAL_TIMEOUT_MS;
    return performance.now() < state.renewalDeadline;
  }
}
