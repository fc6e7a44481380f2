/** One signer's position in one realm: monotonic reads, the basis and verified commits. */

import { OrganizationClock } from "./clock.js";
import type { Connection, Query, Request } from "./connection.js";
import {
  ApiError,
  InvalidResponseError,
  nameOperation,
  RealmlogError,
  UnknownOutcomeError,
} from "./errors.js";
import { decodeVersion, encodeCommit, isLost, isReplaced, isSameGeneration } from "./generation.js";
import { verifyCommitSignature, verifyInclusion } from "./proofs.js";
import {
  type Basis,
  type CommitHeader,
  computeRecordVersion,
  MAX_ENTRIES_PER_COMMIT,
  type Receipt,
  type StationSignature,
  ZERO_HASH,
} from "./protocol.js";
import { SeenVersions } from "./seen-versions.js";
import type { Signer } from "./signer.js";
import {
  canStillCommit,
  type Draft,
  type Failure,
  type Outcome,
  type Submission,
} from "./submission.js";
import type { Committed, CommittedTransaction, Generation, Head } from "./types.js";

const MAX_BASIS_AGE_MS = 60_000;
export const ZERO_BASIS: Basis = { commit_number: 0, state_digest: ZERO_HASH };
const LOST_POSITION_CODES = ["invalid_cursor", "unknown_basis", "wrong_basis_digest"];

/** Returns the version that a draft expects, or the highest that one of its operations does. */
function getExpectedVersion({ action, operations }: Draft): number | undefined {
  if (operations) return Math.max(...operations.map((item) => getExpectedVersion(item) ?? 0));
  return "expected" in action && typeof action.expected === "number" ? action.expected : undefined;
}

type ReadQuery = Query & { min_commit?: number };

export interface CircleView {
  id: string;
  parent: string | null;
  name: string | null;
  readable: boolean;
  secret: string | null;
  original_ids?: string[];
}

/** Tracks the newest commit seen, so that no node answers from an older one. */
export class RealmSession {
  minCommit?: number;
  /** The `minCommit` at which a node has refused to show the realm to the signer. */
  refusedCommit?: number;
  /** The `minCommit` for which a realm list's wait has timed out. */
  unavailableCommit?: number;
  station = ZERO_HASH;
  generation?: Generation;
  /** The evidence id of a credential, and the request for its secret. */
  idempotencySecret?: [string, Promise<{ secret: string }>];
  readonly seenVersions = new SeenVersions();
  /** The realms whose name has passed to this one, if it was opened by a path. */
  predecessorIds: string[] = [];
  readonly #clock = new OrganizationClock(() =>
    this.signer.fetchJson(this.connection, { path: "/v1/time", query: { realm: this.realmId } }),
  );
  #commitTime = 0;
  /** A station certificate that was issued before the generation was read. */
  #certificateId = ZERO_HASH;
  #basis = ZERO_BASIS;
  /** A subscription raises `minCommit`, but gives no basis. */
  #basisToken = 0;
  #observedAt = -Infinity;

  constructor(
    readonly connection: Connection,
    readonly signer: Signer,
    readonly realmId: string,
  ) {}

  /** Builds a read below `/v1/realms/{realm}`. A `min_commit` in `query` can only raise it. */
  createRequest(path: string, query: ReadQuery): Request {
    let { min_commit = this.minCommit } = query;
    if (min_commit !== undefined && !isLost(this.generation, min_commit)) {
      min_commit = Math.max(min_commit, this.minCommit ?? 0);
    }
    return {
      path: `/v1/realms/${this.realmId}${path}`,
      query: { ...query, min_commit },
      authorization: this.signer.getAuthorization(),
    };
  }

  async fetchJson<T>(path: string, query: ReadQuery = {}): Promise<T & { head: Head }> {
    const response = await this.#read<T & { head: Head }>(path, query);
    this.observeHead(response.head);
    return response;
  }

  async getHead(minCommit?: number): Promise<Head> {
    const head = await this.#read<Head>("/head", { min_commit: minCommit });
    this.observeHead(head);
    return head;
  }

  /** Waits until the node has every commit that the realm's station has made. */
  async getStationHead(): Promise<Head> {
    const localHead = await this.getHead();
    if (localHead.station === this.signer.getCredential().identity.organization) return localHead;
    const head = await this.#read<Head>("/station-head", {});
    this.observeHead(head);
    return head;
  }

  /** Returns whether a recovery has lost commit `token`. If not, the basis now covers it. */
  async isCommitLost(token: number): Promise<boolean> {
    try {
      if (token > this.#basisToken) await this.getHead(token);
    } catch (error) {
      if (error instanceof RealmlogError && error.code === "invalid_cursor") return true;
      throw error;
    }
    return isLost(this.generation, token);
  }

  raiseMinCommit(token: number): void {
    this.minCommit = Math.max(token, this.minCommit ?? 0);
  }

  observeCursor(cursor: string): void {
    this.raiseMinCommit(Number.parseInt(cursor, 10));
  }

  async listCircles(minCommit?: number): Promise<CircleView[]> {
    const query = { min_commit: minCommit };
    return (await this.fetchJson<{ circles: CircleView[] }>("/circles", query)).circles;
  }

  /**
   * Makes the basis cover the versions that `drafts` expect, which ties them to their history.
   * Returns for each draft the error of that wait.
   */
  async waitForVersions(drafts: Draft[]): Promise<unknown[]> {
    const tokens = drafts.map((draft) =>
      Math.floor((getExpectedVersion(draft) ?? 0) / MAX_ENTRIES_PER_COMMIT),
    );
    const isMissing = (token: number) => token > this.#basisToken;
    if (tokens.some(isMissing)) await this.getHead();
    const failures = new Map<number, unknown>();
    // The station's own head is current, but a member may not have received a commit.
    if (this.station !== this.signer.getCredential().identity.organization) {
      const waitForToken = (token: number) =>
        this.getHead(token).catch((error) => failures.set(token, error));
      await Promise.all([...new Set(tokens.filter(isMissing))].map(waitForToken));
    }
    return tokens.map((token) => failures.get(token));
  }

  async getBasis(): Promise<Basis> {
    if (performance.now() - this.#observedAt > MAX_BASIS_AGE_MS) await this.getHead();
    return this.#basis;
  }

  /** Replaces the token that `draft` expects with the version to sign. */
  decodeDraft(draft: Draft, basis: Basis): Draft {
    if (draft.operations) {
      const operations = draft.operations.map((item, index) => {
        try {
          return this.decodeDraft(item, basis);
        } catch (error) {
          throw error instanceof RealmlogError ? nameOperation(error, index) : error;
        }
      });
      return { ...draft, operations };
    }
    const token = getExpectedVersion(draft);
    if (token === undefined || !("expected" in draft.action)) return draft;
    if (isReplaced(this.generation, draft.claimCommit ?? 0, basis.commit_number)) {
      const message = `a recovery has lost the claim of commit ${draft.claimCommit}`;
      throw new RealmlogError("version_conflict", message);
    }
    const expected = decodeVersion(this.generation, token, basis.commit_number);
    if (Math.floor(expected / MAX_ENTRIES_PER_COMMIT) > basis.commit_number) {
      const message = `version ${token} is of a commit that the realm does not have`;
      throw new RealmlogError("version_conflict", message);
    }
    return { ...draft, action: { ...draft.action, expected } };
  }

  /** Lets later calls succeed if `error` may mean that this session's position is lost. */
  async observeFailure(error: unknown): Promise<void> {
    if (!(error instanceof RealmlogError && LOST_POSITION_CODES.includes(error.code))) return;
    if (!(await this.refreshGeneration())) return;
    // A buffered event can bring back a token of an earlier generation.
    if (isReplaced(this.generation, this.minCommit ?? 0, Number(this.#basis.commit_number))) {
      this.minCommit = this.#basisToken;
    }
  }

  /** Returns the certifying station: `knownStation`, the current one or the commit's. */
  async verifyCommit(
    header: CommitHeader,
    certificate: StationSignature,
    knownStation: string,
  ): Promise<string> {
    if (header.realm !== this.realmId) {
      throw new InvalidResponseError(`commit of realm ${header.realm}, not ${this.realmId}`);
    }
    const station = await this.connection.getStation(certificate.station_certificate);
    verifyCommitSignature(header, certificate, station);
    const signer = station.organization;
    const isKnown = signer === knownStation || signer === this.station;
    if (isKnown || signer === (await this.#waitForCommitNumber(header.number)).station) {
      return signer;
    }
    if ((await this.#listStations(header.number)).includes(signer)) return signer;
    throw new InvalidResponseError(`${signer} is not the station of realm ${this.realmId}`);
  }

  /** Verifies a receipt, or throws the error that holds for all copies of `submission`. */
  async acceptOutcome(
    submission: Submission,
    outcome: Outcome,
    knownStation: string,
    generation: Generation | undefined,
  ): Promise<Committed> {
    if (outcome.type !== "committed") throw await this.#convertFailure(submission, outcome);
    return this.verifyReceipt(submission.eventId, outcome, knownStation, generation);
  }

  /** Like `acceptOutcome`, for the merged outcome of a transaction. */
  async acceptTransaction(
    submission: Submission,
    outcome: Outcome,
    knownStation: string,
    generation: Generation | undefined,
  ): Promise<CommittedTransaction> {
    if (outcome.type !== "committed") throw await this.#convertFailure(submission, outcome);
    const { id = "", operations: signed = [] } = submission.transaction ?? {};
    const operations = [];
    for (const [index, receipt] of (outcome.receipts ?? []).entries()) {
      operations.push(
        await this.verifyReceipt(signed[index].eventId, receipt, knownStation, generation),
      );
    }
    return { id, operations, is_repeated: false };
  }

  async #convertFailure(submission: Submission, failure: Failure): Promise<RealmlogError> {
    const { error } = failure;
    await this.observeFailure(error);
    const isUnknown = canStillCommit(submission, failure);
    return isUnknown ? new UnknownOutcomeError(submission.eventId, error) : error;
  }

  /** Throws an {@link UnknownOutcomeError} unless the receipt `outcome` proves `eventId`. */
  async verifyReceipt(
    eventId: string,
    outcome: Receipt,
    knownStation: string,
    generation: Generation | undefined,
  ): Promise<Committed> {
    const { number, state_digest, timestamp } = outcome.header;
    try {
      verifyInclusion(outcome, eventId);
      const station = await this.verifyCommit(outcome.header, outcome.certificate, knownStation);
      if (isSameGeneration(generation, this.generation)) {
        this.#observeCommit({ commit_number: number, state_digest, timestamp }, station);
      }
    } catch (error) {
      throw new UnknownOutcomeError(eventId, error);
    }
    const commit_number = encodeCommit(generation, number);
    const cursor = `${commit_number}.${outcome.entry_index}`;
    const version = computeRecordVersion(cursor);
    return { event_id: eventId, commit_number, cursor, version, receipt: outcome };
  }

  /** Holds are measured from this: the organization's time, or the newest commit's. */
  async getRealmTime(): Promise<number> {
    return Math.max(await this.#clock.getTime(), this.#commitTime);
  }

  /** Lists the stations that may certify the commit with the plain `number`. */
  async #listStations(number: number): Promise<string[]> {
    return (await this.fetchJson<{ stations: string[] }>(`/commits/${number}/stations`)).stations;
  }

  /** Waits for a commit whose `number` is plain, and whose generation may be unknown. */
  #waitForCommitNumber(number: number): Promise<Head> {
    const getHead = () => this.getHead(encodeCommit(this.generation, number));
    return getHead().catch((error) => {
      // The failure has made this session read the generation.
      if (error instanceof RealmlogError && error.code === "invalid_cursor") return getHead();
      throw error;
    });
  }

  async #read<T>(path: string, query: ReadQuery): Promise<T> {
    try {
      return await this.signer.fetchJson<T>(this.connection, this.createRequest(path, query));
    } catch (error) {
      await this.observeFailure(error);
      throw error;
    }
  }

  /** Returns whether the node has answered. Otherwise an old token's error leads here again. */
  refreshGeneration(): Promise<boolean> {
    return this.refreshHead().then(
      () => true,
      () => false,
    );
  }

  /** Reads the node's head without `min_commit`. */
  async refreshHead(certificateId?: string): Promise<void> {
    const request = { ...this.createRequest("/head", {}), query: {}, certificateId };
    this.observeHead(await this.signer.fetchJson<Head>(this.connection, request));
  }

  /** A receipt names no generation. Only a recovery starts one, always under a new key. */
  async observeCertificate(certificateId: string): Promise<void> {
    if (certificateId === this.#certificateId) return;
    const { isFirstKey } = await this.connection.getStation(certificateId);
    try {
      if (!isFirstKey) await this.refreshHead(certificateId);
      this.#certificateId = certificateId;
    } catch (error) {
      // A signer that may not read the realm has no use for its tokens.
      if (!(error instanceof ApiError) || error.retryable) throw error;
    }
  }

  observeHead(head: Head): void {
    if (!isSameGeneration(head.generation, this.generation)) {
      this.#certificateId = ZERO_HASH;
      this.#basisToken = 0;
      if (isReplaced(head.generation, this.minCommit ?? 0, head.commit_number)) {
        this.minCommit = undefined;
      }
      this.seenVersions.observeGeneration(head.generation);
    }
    this.generation = head.generation;
    this.#observeCommit(head, head.station);
  }

  #observeCommit(
    { commit_number, state_digest, timestamp }: Basis & { timestamp: number | bigint },
    station: string,
  ): void {
    this.#commitTime = Math.max(this.#commitTime, Number(timestamp));
    const token = encodeCommit(this.generation, commit_number);
    this.raiseMinCommit(token);
    if (token < this.#basisToken) return;
    this.#basisToken = token;
    this.station = station;
    this.#basis = { commit_number, state_digest };
    this.#observedAt = performance.now();
  }
}
