/** One signer's entry point: finding circles, creating realms and delegating. */

import { type AllRealmsOptions, followAllRealms } from "./all-realms.js";
import { Circle, createDescriptor } from "./circle.js";
import type { Connection } from "./connection.js";
import type { Credential } from "./credential.js";
import { checkFields, RealmlogError } from "./errors.js";
import { computeCursor, computeMinCommit } from "./generation.js";
import {
  CONTENT_ACTIONS,
  commitControlAction,
  issueAgentGrant,
  listOtherGrantsOfKey,
  runAsIssuer,
} from "./grants.js";
import { type InvitationOptions, inviteMember } from "./invitations.js";
import { generateHex } from "./keys.js";
import { encodeText, parseId, selectCircle, splitCirclePath } from "./names.js";
import {
  type Action,
  type ControlAction,
  computeHash,
  DISPLAY_NAME,
  type Identity,
  NAME,
  PERSON_LABEL,
  type Permission,
  RULES_VERSION,
  ZERO_HASH,
} from "./protocol.js";
import { completeRealmList, fetchRealmList } from "./realm-lists.js";
import { acceptInvitation, type RealmView, resolveRealm } from "./realms.js";
import { observeCertificates } from "./receipts.js";
import { type RenewalOptions, renewAgent, runRenewal } from "./renewal.js";
import { RealmSession, ZERO_BASIS } from "./session.js";
import { Signer } from "./signer.js";
import { signDraft, submitEvents } from "./submission.js";
import type { Author, Realm, RealmEvent, RealmList } from "./types.js";
import { Writer } from "./writer.js";

const DEFAULT_LIFETIME_MS = 3_600_000;

export interface DelegationOptions {
  circles: Circle[];
  /** The default is to read and write messages and records. */
  actions?: Permission[];
  /** The default is one hour. */
  lifetimeMs?: number;
  includeDescendants?: boolean;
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
    return new Circle(
      this.#getWriter(parseId("realm id", realmId)),
      parseId("circle id", circleId),
    );
  }

  /**
   * Finds `REALM` or `REALM/CIRCLE/CHILD`. Each part is a name, an id or an id prefix. The name of
   * a realm that the person was invited to resolves only after `acceptRealm`.
   */
  async openCircle(path: string): Promise<Circle> {
    const [reference, ...circleReferences] = splitCirclePath(path);
    const realm = await resolveRealm(this.connection, this.#signer, reference);
    return this.#openListedCircle(realm, circleReferences);
  }

  /**
   * Returns the person's realms that the scope includes, pending invitations too, by name. Fails
   * with `replica_behind` if no node can list all of them.
   */
  async listRealms(): Promise<Realm[]> {
    const realms = await this.#signer.fetchJson<Realm[]>(this.connection, { path: "/v1/realms" });
    const list = await this.#completeRealmList({
      realms,
      is_incomplete: false,
      has_all_known_realms: true,
    });
    if (!list.is_incomplete) return list.realms;
    const message = "the node lacks a realm that this client has used";
    throw new RealmlogError("replica_behind", message, true);
  }

  /** Like `listRealms`, but omits the realms that the node cannot serve yet, and says so. */
  async getRealmList(): Promise<RealmList> {
    return this.#completeRealmList(await fetchRealmList(this.connection, this.#signer));
  }

  #completeRealmList(list: RealmList): Promise<RealmList> {
    const getSession = (realmId: string) => this.#getWriter(realmId).session;
    return completeRealmList(list, this.#writers.keys(), getSession);
  }

  /**
   * Returns the cursors with which `subscribeToAllRealms` starts now. Fails with `replica_behind`
   * if every node omits a known realm, which would start at its first event.
   */
  async getCurrentCursors(): Promise<Record<string, string>> {
    const backoff = this.connection.startBackoff();
    for (let attemptCount = 1; ; attemptCount++) {
      const nodeIndex = this.connection.preferredIndex;
      const list = await this.getRealmList();
      const hasTriedAllNodes = attemptCount >= this.connection.endpoints.length;
      if (!list.is_incomplete || (list.has_all_known_realms && hasTriedAllNodes)) {
        const realms = list.realms.filter((realm) => !realm.is_pending);
        const cursors = Object.fromEntries(realms.map(({ id, head }) => [id, computeCursor(head)]));
        return { ...cursors, ...list.start_cursors };
      }
      this.connection.preferNextNode(nodeIndex);
      const message = "no node can list all realms yet";
      await backoff.waitOrThrow(new RealmlogError("replica_behind", message, true));
    }
  }

  /** Yields each event of every accepted realm once, also of those joined later, from one stream. */
  subscribeToAllRealms(
    options: AllRealmsOptions = {},
  ): AsyncGenerator<RealmEvent & { realm: string }> {
    checkFields("`options`", options, ["cursors", "signal", "onStale"]);
    const getSession = (realmId: string) => this.#getWriter(realmId).session;
    return followAllRealms(this.connection, this.#signer, getSession, options);
  }

  /** Accepts an invitation by id, id prefix or unique pending name. Returns the root circle. */
  async acceptRealm(reference: string): Promise<Circle> {
    return this.#openListedCircle(
      await acceptInvitation(this.connection, this.#signer, reference),
      [],
    );
  }

  /**
   * Names a person of another organization, for this person and their agents only. The label
   * becomes their `person_name` in later reads. An empty `text` removes it.
   */
  async labelPerson({ organization, person }: Identity, text: string): Promise<Author> {
    encodeText("the label", text);
    const label = { person: { organization, person }, text };
    const { signature } = this.credential.key.signObject(PERSON_LABEL, label);
    return this.#submitNameChange("/v1/labels", { ...label, signature });
  }

  /**
   * Shows `name` as this person's `display_name` throughout `realm`, a name or an id. An empty
   * `name` removes it. Other organizations get it shortly after this returns.
   */
  async shareName(realm: string, name: string): Promise<Author> {
    encodeText("the name", name);
    const { id, head } = await resolveRealm(this.connection, this.#signer, realm);
    const fields = { realm: id, text: name };
    const { signature } = this.credential.key.signObject(DISPLAY_NAME, fields);
    const body = { ...fields, signature, min_commit: computeMinCommit(head) };
    return this.#submitNameChange("/v1/display-names", body, id);
  }

  /** Sends the current version, so that a delayed copy cannot undo a later change. */
  async #submitNameChange(path: string, body: object, realm?: string): Promise<Author> {
    const request = { path: "/v1/name-version", query: { realm } };
    const query = await this.#signer.fetchJson<{ version?: number }>(this.connection, request);
    return this.#signer.fetchJson(this.connection, { path, query, body, isWrite: true });
  }

  /** Creates a realm at the signer's organization and returns its root circle. */
  async createRealm(name: string): Promise<Circle> {
    for (;;) {
      const { credential } = this;
      try {
        return await this.#submitGenesis(credential, name);
      } catch (error) {
        if (!(await this.#signer.waitForRenewal(credential, error))) throw error;
      }
    }
  }

  async #submitGenesis(credential: Credential, name: string): Promise<Circle> {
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
    const outcomes = await submitEvents(this.connection, station, [submission], performance.now());
    const { session } = this.#getWriter(submission.eventId);
    // Commit 0 has the same token in every generation.
    const generation = await observeCertificates(session, station, outcomes);
    await session.acceptOutcome(submission, outcomes[0], station, generation);
    return this.getCircle(submission.eventId);
  }

  /**
   * Adds `member` to `circles` of one realm, and as `ancestorRole` to the circles above them. Fails,
   * and adds nothing, if that would open a circle that holds messages or records and is not in
   * `circles`. Returns the ids of the circles to which `member` was added.
   */
  async inviteMember(
    member: Identity,
    circles: Circle[],
    options: InvitationOptions = {},
  ): Promise<string[]> {
    if (new Set(circles.map((circle) => circle.realmId)).size !== 1) {
      throw new RealmlogError("invalid_request", "circles must be of exactly one realm");
    }
    const writer = this.#getWriter(circles[0].realmId);
    const getCircle = (circleId: string) => this.getCircle(writer.session.realmId, circleId);
    const listedIds = circles.map((circle) => circle.id);
    return inviteMember(writer, getCircle, listedIds, member, options);
  }

  /** Creates an agent or sub-agent. It never has more rights than this client. */
  async delegateAgent(name: string, options: DelegationOptions): Promise<Credential> {
    const { circles, includeDescendants: include_descendants = false } = options;
    const { actions = CONTENT_ACTIONS, lifetimeMs = DEFAULT_LIFETIME_MS } = options;
    encodeText("the name", name);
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
      delegation_depth: issuer.grant.delegation_depth - 1,
    };
    return runAsIssuer(this.#signer, (parent) =>
      issueAgentGrant(this.connection, parent, terms, lifetimeMs, saltedName),
    );
  }

  /** As its issuer, gives an agent a new key. It keeps its id, scope, holds and lifetime. */
  renewGrant(credential: Credential, lifetimeMs?: number | null): Promise<Credential> {
    return renewAgent(this.connection, this.#signer, credential, lifetimeMs);
  }

  /**
   * Has `issuer` renew this agent at half of its lifetime, and after its own renewals. Resolves
   * when `signal` aborts, and rejects if a renewal is refused, as after a revocation.
   */
  runRenewal(issuer: Client, options: RenewalOptions = {}): Promise<void> {
    return runRenewal(issuer.connection, this.#signer, issuer.#signer, options);
  }

  /**
   * Revokes a grant and its descendants. If the grant is or ever was an agent's, all grants of that
   * agent end, and it cannot be renewed.
   */
  revokeGrant(grantId: string): Promise<void> {
    return this.#commitControlAction({ revoke: grantId });
  }

  /**
   * Revokes only this grant and its descendants. An agent can still be renewed. The grants that
   * `realmlog grant move` has issued for the same key end too.
   */
  async revokeSingleGrant(grantId: string): Promise<void> {
    const otherIds = await listOtherGrantsOfKey(this.connection, this.#signer, grantId);
    // `grantId` goes last: a repetition needs it to find the others.
    for (const id of [...otherIds, grantId]) await this.#commitControlAction({ revoke_only: id });
  }

  async #commitControlAction(action: ControlAction): Promise<void> {
    await runAsIssuer(this.#signer, (issuer) =>
      commitControlAction(this.connection, issuer, action),
    );
  }

  async #openListedCircle({ id, head }: RealmView, references: string[]): Promise<Circle> {
    const { session } = this.#getWriter(id);
    const findCircle = async () => {
      const circles = await session.listCircles(computeMinCommit(head));
      if (circles[0]?.original_ids) {
        session.predecessorIds = circles[0].original_ids;
        const getVersions = (realmId: string) => this.#getWriter(realmId).session.seenVersions;
        session.seenVersions.observeOriginals(session.predecessorIds.map(getVersions), circles);
      }
      try {
        return this.getCircle(id, selectCircle(id, references, circles));
      } catch (error) {
        if (circles.every(({ name }) => name !== null)) throw error;
      }
      // A name that is in transit can be the one in `references`.
      const list = await session.fetchJson<{ circles: typeof circles }>("/circles", {
        complete: "true",
      });
      return this.getCircle(id, selectCircle(id, references, list.circles));
    };
    try {
      return await findCircle();
    } catch (error) {
      if (!(error instanceof RealmlogError && error.code === "not_found")) throw error;
    }
    await session.getStationHead();
    return findCircle();
  }

  #getWriter(realmId: string): Writer {
    const writer =
      this.#writers.get(realmId) ??
      new Writer(new RealmSession(this.connection, this.#signer, realmId));
    this.#writers.set(realmId, writer);
    return writer;
  }
}
