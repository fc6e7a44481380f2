/** Renews an agent's grant, once or for as long as the agent runs. */

import { setTimeout as sleep } from "node:timers/promises";
import type { Backoff } from "./backoff.js";
import { decode } from "./borsh.js";
import type { Connection } from "./connection.js";
import type { Credential } from "./credential.js";
import { InvalidResponseError, isRetryable, RealmlogError, UnknownOutcomeError } from "./errors.js";
import { deriveAgentId, issueAgentGrant, runAsIssuer } from "./grants.js";
import {
  type Station,
  verifyCommitSignature,
  verifyStateValue,
  verifyStationIdentity,
} from "./proofs.js";
import { BUNDLE, computeHash, EVIDENCE, GRANT_STATE_KEY, GRANT_STATE_VALUE } from "./protocol.js";
import type { Signer } from "./signer.js";
import { getTimeAfter } from "./types.js";

const RETRY_DELAY_MS = 1000;
/** Timers stop while the machine is suspended, so the wall clock is polled. */
const MAX_POLL_INTERVAL_MS = 1000;
const MIN_POLL_INTERVAL_MS = 50;
/** A suspend has outdated the request, or the issuer awaits its own renewal. */
const OUTDATED_CODES = ["grant_expired", "unknown_grant", "stale_basis"];
const LIVE_GRANT_VARIANT = 5;

export interface RenewalOptions {
  /** The default is the lifetime of the current grant. */
  lifetimeMs?: number;
  signal?: AbortSignal;
}

/** Verifies the station certificate `id` of `bundle` from the bundle's genesis. */
function verifyStation(bundle: Buffer, id: string): Station {
  const objects = decode(BUNDLE, bundle);
  const [genesis] = objects.flatMap((object) => ("genesis" in object ? object.genesis : []));
  const object = objects.find((object) => computeHash(EVIDENCE, object) === id);
  if (!(genesis && object && "station_certificate" in object)) {
    throw new InvalidResponseError(`the bundle lacks its genesis or certificate ${id}`);
  }
  const certificate = object.station_certificate;
  const rotations = objects
    .flatMap((object) => ("root_rotation" in object ? object.root_rotation : []))
    .slice(0, certificate.content.key_epoch.root_generation);
  return verifyStationIdentity({ genesis, rotations, certificate }, id);
}

/** Checks that the grant's organization has committed it. An agent can edit its own file. */
function verifyGrant({ bundle, proof, grantId, identity }: Credential): void {
  try {
    const station = verifyStation(bundle, proof.certificate.station_certificate);
    if (station.organization !== identity.organization) {
      throw new InvalidResponseError(`the proof is of organization ${station.organization}`);
    }
    const keyHash = computeHash(GRANT_STATE_KEY, { variant: LIVE_GRANT_VARIANT, grant: grantId });
    const valueHash = computeHash(GRANT_STATE_VALUE, { variant: LIVE_GRANT_VARIANT });
    verifyCommitSignature(verifyStateValue(proof, keyHash, valueHash), proof.certificate, station);
  } catch (error) {
    if (!(error instanceof InvalidResponseError)) throw error;
    const message = `the bundle does not prove that grant ${grantId} was issued`;
    throw new RealmlogError("invalid_request", `${message}; it was edited or is damaged`);
  }
}

/** Throws if the grant has an expiry and its issuer has signed no lifetime. */
function checkSignedLifetime({ grant, grantId, lifetimeMs }: Credential): void {
  if (grant.expires_at !== null && lifetimeMs === null) {
    const message = `grant ${grantId} does not record its lifetime; renew it once with lifetimeMs`;
    throw new RealmlogError("invalid_request", message);
  }
}

/** An agent can restore an earlier file, so its latest grant limits the file's `lifetimeMs`. */
async function fetchDefaultLifetime(
  connection: Connection,
  issuer: Signer,
  credential: Credential,
): Promise<number | null> {
  checkSignedLifetime(credential);
  const { grantId, lifetimeMs } = credential;
  const request = { path: `/v1/grants/${grantId}/latest-lifetime` };
  const latest = await issuer.fetchJson<{ lifetime_ms: number | null }>(connection, request);
  if (latest.lifetime_ms === null) return lifetimeMs;
  return Math.min(latest.lifetime_ms, lifetimeMs ?? Infinity);
}

/** Gives the agent a new key. Without `requestedLifetimeMs`, it keeps its current lifetime. */
export async function renewAgent(
  connection: Connection,
  issuer: Signer,
  credential: Credential,
  requestedLifetimeMs?: number | null,
): Promise<Credential> {
  verifyGrant(credential);
  const lifetimeMs =
    requestedLifetimeMs === undefined
      ? await fetchDefaultLifetime(connection, issuer, credential)
      : requestedLifetimeMs;
  const { grant, grantId } = credential;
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
  if (options.lifetimeMs === undefined) checkSignedLifetime(agent.getCredential());
  const getLifetime = () => options.lifetimeMs ?? agent.getCredential().lifetimeMs;
  let renewed: Credential | undefined;
  const renew = async () => {
    const credential = agent.getCredential();
    // The lifetime of this loop's own renewal needs no lookup.
    const lifetimeMs = credential === renewed ? getLifetime() : options.lifetimeMs;
    renewed = await renewAgent(connection, issuer, credential, lifetimeMs);
    return renewed;
  };
  agent.renewerCount++;
  try {
    for (;;) {
      await waitUntilDue(agent, issuer, getLifetime(), signal);
      agent.setCredential(await renewWithRetries(connection, renew, signal));
    }
  } catch (error) {
    if (!signal?.aborted) throw error;
  } finally {
    agent.renewerCount--;
  }
}
