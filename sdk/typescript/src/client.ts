/** One signer's entry point: finding circles, creating realms and delegating. */

import { setTimeout as sleep } from "node:timers/promises";
import { Circle, createDescriptor } from "./circle.js";
import type { Connection } from "./connection.js";
import { type Credential, Signer } from "./credential.js";
import { isRetryable, RealmlogError, UnknownOutcomeError } from "./errors.js";
import { commitControlAction, deriveAgentId, issueAgentGrant } from "./grants.js";
import { generateHex } from "./keys.js";
import {
  type Action,
  computeHash,
  NAME,
  type Permission,
  RULES_VERSION,
  ZERO_HASH,
} from "./protocol.js";
import { RealmSession, ZERO_BASIS } from "./session.js";
import { signDraft, submitEvents } from "./submission.js";
import { getTimeAfter, type Head } from "./types.js";
import { Writer } from "./writer.js";

const DEFAULT_LIFETIME_MS = 3_600_000;
const RENEWAL_RETRY_DELAY_MS = 1000;
/** Timers overflow after 24 days and stop while the machine is suspended. */
const MAX_RENEWAL_SLEEP_MS = 60_000;

export interface DelegationOptions {
  circles: Circle[];
  actions: Permission[];
  /** The default is one hour. */
  lifetimeMs?: number;
  includeDescendants?: boolean;
}

interface NamedView {
  id: string;
  name: string | null;
}

/** A reference in the form of an id never matches a name, so a name cannot capture an id. */
function selectByName<T extends NamedView>(kind: string, reference: string, views: T[]): T {
  const field = /^[0-9a-f]{64}$/.test(reference) ? "id" : "name";
  const matches = views.filter((view) => view[field] === reference);
  if (matches.length === 1) return matches[0];
  if (matches.length === 0) {
    throw new RealmlogError("not_found", `no ${kind} "${reference}" is visible to this credential`);
  }
  const ids = matches.map((view) => view.id).join(" or ");
  throw new RealmlogError("invalid_request", `${kind} "${reference}" is ambiguous; use ${ids}`);
}

/**
 * Reads and writes as one person or agent. Every read reflects the newest commit that this client
 * has written or read, on any node.
 */
export class Client {
  readonly #signer: Signer;
  readonly #writers = new Map<string, Writer>();

  /** If `credential` is a path, the client follows that file, so a renewal needs no restart. */
  constructor(
    readonly connection: Connection,
    credential: Credential | string,
  ) {
    this.#signer = new Signer(credential);
  }

  /** The credential in use. Assigning one stops following the credential file. */
  get credential(): Credential {
    return this.#signer.getCredential();
  }

  set credential(credential: Credential) {
    this.#signer.setCredential(credential);
  }

  /** Returns a circle by id, without a request. The default is the realm's root circle. */
  getCircle(realmId: string, circleId = realmId): Circle {
    return new Circle(this.#getWriter(realmId), circleId);
  }

  /** Finds `REALM` or `REALM/CIRCLE/CHILD`. Each part is a name or a whole id. */
  async openCircle(path: string): Promise<Circle> {
    const [realmName, ...circleNames] = path.replace(/\/$/, "").split("/");
    const authorization = this.#signer.getAuthorization();
    const request = { path: "/v1/realms", query: { reference: realmName }, authorization };
    const realms = await this.connection.fetchJson<(NamedView & { head: Head })[]>(request);
    const realm = selectByName("realm", realmName, realms);
    const circles = await this.#getWriter(realm.id).session.listCircles(realm.head.commit_number);
    let circleId = realm.id;
    for (const name of circleNames) {
      const children = circles.filter((view) => view.parent === circleId);
      circleId = selectByName("circle", name, children).id;
    }
    return this.getCircle(realm.id, circleId);
  }

  /** Creates a realm at the signer's organization and returns its root circle. */
  async createRealm(name: string): Promise<Circle> {
    const { credential } = this;
    const station = credential.identity.organization;
    const action: Action = {
      type: "realm.create",
      station,
      owner: credential.identity,
      rules_version: RULES_VERSION,
      predecessor: null,
    };
    const draft = { circle: ZERO_HASH, action, content: createDescriptor(name) };
    const submission = signDraft(credential, ZERO_HASH, ZERO_BASIS, draft);
    const [outcome] = await submitEvents(this.connection, [submission]);
    await this.#getWriter(submission.eventId).session.acceptOutcome(submission, outcome, station);
    return this.getCircle(submission.eventId);
  }

  /** Creates an agent or sub-agent. It never has more rights than this client. */
  async delegateAgent(name: string, options: DelegationOptions): Promise<Credential> {
    const { circles, actions, includeDescendants: include_descendants = false } = options;
    const issuer = this.credential;
    if (issuer.grant.delegation_depth === 0) {
      throw new RealmlogError("invalid_grant", `grant ${issuer.grantId} has delegation_depth 0`);
    }
    const saltedName = { salt: generateHex(16), text: name };
    const terms = {
      identity_nonce: generateHex(16),
      name_hash: computeHash(NAME, saltedName),
      scope: {
        realms: [...new Set(circles.map((circle) => circle.realmId))],
        circles: circles.map((circle) => ({ circle: circle.id, include_descendants })),
        actions,
      },
      expires_at: getTimeAfter(options.lifetimeMs ?? DEFAULT_LIFETIME_MS),
      delegation_depth: issuer.grant.delegation_depth - 1,
    };
    return issueAgentGrant(this.connection, issuer, terms, saltedName);
  }

  /** As its issuer, gives an agent a new key. It keeps its id, scope and holds. */
  async renewGrant(credential: Credential, lifetimeMs = DEFAULT_LIFETIME_MS): Promise<Credential> {
    const { grant, grantId } = credential;
    const issuer = this.credential;
    if (deriveAgentId(issuer.grant, grant.identity_nonce) !== grant.agent) {
      throw new RealmlogError("invalid_request", `only its issuer can renew grant ${grantId}`);
    }
    const terms = { ...grant, expires_at: getTimeAfter(lifetimeMs) };
    return issueAgentGrant(this.connection, issuer, terms);
  }

  /**
   * Has `issuer` renew this client's grant whenever under half of `lifetimeMs` remains. Resolves
   * when `signal` aborts, and rejects if a renewal is refused.
   */
  async runRenewal(
    issuer: Client,
    options: { lifetimeMs?: number; signal?: AbortSignal } = {},
  ): Promise<void> {
    const { lifetimeMs = DEFAULT_LIFETIME_MS, signal } = options;
    while (!signal?.aborted) {
      const delayMs = Number(this.credential.grant.expires_at) - getTimeAfter(lifetimeMs / 2);
      try {
        if (delayMs > 0) await sleep(Math.min(delayMs, MAX_RENEWAL_SLEEP_MS), null, { signal });
        else this.credential = await issuer.renewGrant(this.credential, lifetimeMs);
      } catch (error) {
        if (signal?.aborted) return;
        if (!(isRetryable(error) || error instanceof UnknownOutcomeError)) throw error;
        await sleep(RENEWAL_RETRY_DELAY_MS);
      }
    }
  }

  /** Revokes one grant and its descendants. Other grants of a renewed agent stay valid. */
  async revokeGrant(grantId: string): Promise<void> {
    await commitControlAction(this.connection, this.credential, { revoke: grantId });
  }

  #getWriter(realmId: string): Writer {
    const writer =
      this.#writers.get(realmId) ??
      new Writer(new RealmSession(this.connection, this.#signer, realmId));
    this.#writers.set(realmId, writer);
    return writer;
  }
}
