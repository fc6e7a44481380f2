/** Signs and submits the events of the control realm. */

import { encode } from "./borsh.js";
import type { Connection } from "./connection.js";
import { Credential } from "./credential.js";
import {
  convertParseErrors,
  isRetryable,
  mayHaveBeenProcessed,
  RealmlogError,
  UnknownOutcomeError,
} from "./errors.js";
import { SigningKey } from "./keys.js";
import {
  AGENT,
  type Basis,
  CONTROL_EVENT,
  type ControlAction,
  computeHash,
  defineSigned,
  GRANT,
  type Grant,
  type Permission,
  type SaltedName,
} from "./protocol.js";
import { generateGrantNonce } from "./signed-lifetime.js";
import type { Signer } from "./signer.js";
import { getTimeAfter } from "./types.js";

/** What an agent may do by default. None of these gives anyone access that outlives the agent. */
export const CONTENT_ACTIONS: Permission[] = [
  "read",
  "message.post",
  "message.edit",
  "message.redact",
  "record.put",
  "record.delete",
];

type GrantTerms = Pick<Grant, "identity_nonce" | "name_hash" | "scope" | "delegation_depth">;
type ControlOutcome =
  | { status: "committed"; bundle: string | null }
  | { status: "refused" | "unknown"; error: { code: string; message: string } };

export function deriveAgentId(parent: Grant, identityNonce: string): string {
  return computeHash(AGENT, { ...parent, identity_nonce: identityNonce });
}

/** Runs `submit` again if it fails because the signer's grant has since been renewed. */
export async function runAsIssuer<T>(
  signer: Signer,
  submit: (issuer: Credential) => Promise<T>,
): Promise<T> {
  for (;;) {
    const issuer = signer.getCredential();
    try {
      return await submit(issuer);
    } catch (error) {
      if (!(await signer.waitForRenewal(issuer, error))) throw error;
    }
  }
}

/** Control events are idempotent, so an unknown outcome is retried until `retryTimeoutMs`. */
export async function commitControlAction(
  connection: Connection,
  issuer: Credential,
  action: ControlAction,
  name: SaltedName | null = null,
): Promise<{ bundle: string | null }> {
  const signed = issuer.key.signObject(CONTROL_EVENT, {
    organization: issuer.identity.organization,
    signer: issuer.grantId,
    basis: await connection.fetchJson<Basis>({ path: "/v1/control/head" }),
    action,
  });
  const event = encode(defineSigned(CONTROL_EVENT), signed).toString("base64");
  const request = { path: "/v1/control/events", body: [{ event, name }] };
  const backoff = connection.startBackoff();
  let mayCommit = false;
  for (;;) {
    const nodeIndex = connection.preferredIndex;
    let error: unknown;
    try {
      const response = (await connection.sendOnce(request)).toString();
      const outcome = convertParseErrors(`the response to ${request.path}`, () => {
        const [parsed]: ControlOutcome[] = JSON.parse(response);
        return parsed.status === "committed"
          ? parsed
          : new RealmlogError(parsed.error.code, parsed.error.message, parsed.status !== "refused");
      });
      if (!(outcome instanceof RealmlogError)) return outcome;
      error = outcome;
      mayCommit = outcome.retryable;
      if (mayCommit) connection.preferNextNode(nodeIndex);
    } catch (failure) {
      if (!(failure instanceof RealmlogError)) throw failure;
      error = failure;
      // A node can answer `overloaded` after the commit, when it stores the grant's name.
      mayCommit ||= mayHaveBeenProcessed(failure) || failure.code === "overloaded";
    }
    if (!(isRetryable(error) && (await backoff.wait()))) {
      throw mayCommit ? new UnknownOutcomeError(signed.hash, error) : error;
    }
  }
}

/** Generates a key and grants it `terms`. */
export async function issueAgentGrant(
  connection: Connection,
  issuer: Credential,
  terms: GrantTerms,
  lifetimeMs: number | null,
  name?: SaltedName,
): Promise<Credential> {
  const key = new SigningKey();
  const grant = issuer.key.signObject(GRANT, {
    ...terms,
    ...issuer.identity,
    expires_at: lifetimeMs === null ? null : getTimeAfter(lifetimeMs),
    kind: "agent",
    parent: issuer.grantId,
    subject_key: key.publicKey,
    agent: deriveAgentId(issuer.grant, terms.identity_nonce),
    enrolling_key: null,
    nonce: generateGrantNonce(lifetimeMs),
  });
  const outcome = await commitControlAction(connection, issuer, { grant }, name);
  const bundle = Buffer.from(outcome.bundle ?? "", "base64");
  return convertParseErrors(
    `the bundle of grant ${grant.hash}`,
    () => new Credential(key, bundle, lifetimeMs),
  );
}

interface GrantPage {
  grants: { id: string; grant: Grant }[];
  next: string | null;
}

/** Returns the other live grants of the agent and key of `grantId`. */
export async function listOtherGrantsOfKey(
  connection: Connection,
  signer: Signer,
  grantId: string,
): Promise<string[]> {
  const keys = new Map<string, string>();
  let after: string | undefined;
  do {
    const request = { path: "/v1/grants", query: { kind: "agent", after } };
    const page: GrantPage = await signer.fetchJson<GrantPage>(connection, request);
    for (const { id, grant } of page.grants) keys.set(id, grant.agent + grant.subject_key);
    after = page.next ?? undefined;
  } while (after);
  return [...keys.keys()].filter((id) => id !== grantId && keys.get(id) === keys.get(grantId));
}
