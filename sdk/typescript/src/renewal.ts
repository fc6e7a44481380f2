/** Renews an agent's grant, once or for as long as the agent runs. */

import { setTimeout as sleep } from "node:timers/promises";
import type { Backoff } from "./backoff.js";
import type { Connection } from "./connection.js";
import type { Credential } from "./credential.js";
import { isRetryable, RealmlogError, UnknownOutcomeError } from "./errors.js";
import { deriveAgentId, issueAgentGrant, runAsIssuer } from "./grants.js";
import type { Signer } from "./signer.js";
import { getTimeAfter } from "./types.js";

const RETRY_DELAY_MS = 1000;
/** Timers stop while the machine is suspended, so the wall clock is polled. */
const MAX_POLL_INTERVAL_MS = 1000;
const MIN_POLL_INTERVAL_MS = 50;
/** A suspend has outdated the request, or the issuer awaits its own renewal. */
const OUTDATED_CODES = ["grant_expired", "unknown_grant", "stale_basis"];

export interface RenewalOptions {
  /** The default is the lifetime of the current grant. */
  lifetimeMs?: number;
  signal?: AbortSignal;
}

/** Gives the agent a new key. */
export function renewAgent(
  connection: Connection,
  issuer: Signer,
  { grant, grantId }: Credential,
  lifetimeMs: number | null,
): Promise<Credential> {
  return runAsIssuer(issuer, (parent) => {
    if (deriveAgentId(parent.grant, grant.identity_nonce) !== grant.agent) {
      throw new RealmlogError("invalid_request", `only its issuer can renew grant ${grantId}`);
    }
    return issueAgentGrant(connection, parent, grant, lifetimeMs);
  });
}

/**
 * Waits until under half of `lifetimeMs` remains, or until `issuer` has a newer grant than the one
 * with which the agent's would end.
 */
async function waitUntilDue(
  agent: Signer,
  issuer: Signer,
  lifetimeMs: number | null,
  signal?: AbortSignal,
): Promise<void> {
  for (;;) {
    const remainingMs = (agent.getCredential().expiresAt ?? Infinity) - Date.now();
    const intervalMs = Math.min(remainingMs / 8, MAX_POLL_INTERVAL_MS);
    await sleep(Math.max(intervalMs, MIN_POLL_INTERVAL_MS), null, { signal });
    const credential = agent.getCredential();
    const { expires_at, parent } = credential.grant;
    const isHalfElapsed = lifetimeMs !== null && Number(expires_at) < getTimeAfter(lifetimeMs / 2);
    const isParentReplaced = parent !== issuer.reloadCredential().grantId;
    if (credential.isExpired() || isHalfElapsed || isParentReplaced) return;
  }
}

/** Retries an outage without a limit, and an outdated request for `retryTimeoutMs`. */
async function renewWithRetries(
  connection: Connection,
  renew: () => Promise<Credential>,
  signal?: AbortSignal,
): Promise<Credential> {
  let backoff: Backoff | undefined;
  for (;;) {
    try {
      return await renew();
    } catch (error) {
      if (isRetryable(error) || error instanceof UnknownOutcomeError) {
        backoff = undefined;
      } else {
        backoff ??= connection.startBackoff();
        const isOutdated = error instanceof RealmlogError && OUTDATED_CODES.includes(error.code);
        if (!(isOutdated && (await backoff.wait()))) throw error;
      }
    }
    await sleep(RETRY_DELAY_MS, null, { signal });
  }
}

export async function runRenewal(
  connection: Connection,
  agent: Signer,
  issuer: Signer,
  { signal, ...options }: RenewalOptions,
): Promise<void> {
  const lifetimeMs = options.lifetimeMs ?? agent.getCredential().lifetimeMs;
  const renew = () => renewAgent(connection, issuer, agent.getCredential(), lifetimeMs);
  agent.renewerCount++;
  try {
    for (;;) {
      await waitUntilDue(agent, issuer, lifetimeMs, signal);
      agent.setCredential(await renewWithRetries(connection, renew, signal));
    }
  } catch (error) {
    if (!signal?.aborted) throw error;
  } finally {
    agent.renewerCount--;
  }
}
