/** One signer's position in one realm: monotonic reads, the basis and verified commits. */

import type { Connection, Query, Request } from "./connection.js";
import { InvalidResponseError, UnknownOutcomeError } from "./errors.js";
import { verifyCommitSignature, verifyInclusion } from "./proofs.js";
import {
  type Basis,
  type CommitHeader,
  computeRecordVersion,
  type StationSignature,
  ZERO_HASH,
} from "./protocol.js";
import { SeenVersions } from "./seen-versions.js";
import type { Signer } from "./signer.js";
import { canStillCommit, type Outcome, type Submission } from "./submission.js";
import type { Committed, Head } from "./types.js";

const MAX_BASIS_AGE_MS = 60_000;
export const ZERO_BASIS: Basis = { commit_number: 0, state_digest: ZERO_HASH };

type ReadQuery = Query & { min_commit?: number };

export interface CircleView {
  id: string;
  parent: string | null;
  name: string | null;
  readable: boolean;
  secret: string | null;
}

/** Tracks the newest commit seen, so that no node answers from an older one. */
export class RealmSession {
  minCommit?: number;
  station = ZERO_HASH;
  readonly seenVersions = new SeenVersions();
  #commitTime = 0;
  #basis = ZERO_BASIS;
  #observedAt = -Infinity;

  constructor(
    readonly connection: Connection,
    readonly signer: Signer,
    readonly realmId: string,
  ) {}

  /** Builds a read below `/v1/realms/{realm}`. A `min_commit` in `query` can only raise it. */
  createRequest(path: string, query: ReadQuery): Request {
    const min_commit =
      query.min_commit === undefined
        ? this.minCommit
        : Math.max(query.min_commit, this.minCommit ?? 0);
    return {
      path: `/v1/realms/${this.realmId}${path}`,
      query: { ...query, min_commit },
      authorization: this.signer.getAuthorization(),
    };
  }

  async fetchJson<T>(path: string, query: ReadQuery = {}): Promise<T & { head: Head }> {
    const request = this.createRequest(path, query);
    const response = await this.signer.fetchJson<T & { head: Head }>(this.connection, request);
    this.#observeCommit(response.head, response.head.station);
    return response;
  }

  async getHead(minCommit?: number): Promise<Head> {
    const request = this.createRequest("/head", { min_commit: minCommit });
    const head = await this.signer.fetchJson<Head>(this.connection, request);
    this.#observeCommit(head, head.station);
    return head;
  }

  async listCircles(minCommit?: number): Promise<CircleView[]> {
    const query = { min_commit: minCommit };
    return (await this.fetchJson<{ circles: CircleView[] }>("/circles", query)).circles;
  }

  async getBasis(): Promise<Basis> {
    if (performance.now() - this.#observedAt > MAX_BASIS_AGE_MS) await this.getHead();
    return this.#basis;
  }

  /** Returns the certifying station: `knownStation`, or after a transfer the current one. */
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
    if (isKnown || signer === (await this.getHead(header.number)).station) return signer;
    throw new InvalidResponseError(`${signer} is not the station of realm ${this.realmId}`);
  }

  /** Verifies a receipt, or throws the error that holds for all copies of `submission`. */
  async acceptOutcome(
    submission: Submission,
    outcome: Outcome,
    knownStation: string,
  ): Promise<Committed> {
    const { eventId } = submission;
    if (outcome.type !== "committed") {
      const { error } = outcome;
      throw canStillCommit(submission, outcome) ? new UnknownOutcomeError(eventId, error) : error;
    }
    const { number: commit_number, state_digest, timestamp } = outcome.header;
    try {
      verifyInclusion(outcome, eventId);
      const station = await this.verifyCommit(outcome.header, outcome.certificate, knownStation);
      this.#observeCommit({ commit_number, state_digest, timestamp }, station);
    } catch (error) {
      throw new UnknownOutcomeError(eventId, error);
    }
    const cursor = `${commit_number}.${outcome.entry_index}`;
    const version = computeRecordVersion(cursor);
    return { event_id: eventId, commit_number, cursor, version, receipt: outcome };
  }

  /** Holds are measured from this: the local clock, or the newest commit time if later. */
  getRealmTime(): number {
    return Math.max(Date.now(), this.#commitTime);
  }

  #observeCommit(
    { commit_number, state_digest, timestamp }: Basis & { timestamp: number | bigint },
    station: string,
  ): void {
    this.#commitTime = Math.max(this.#commitTime, Number(timestamp));
    if (commit_number < (this.minCommit ?? 0)) return;
    this.minCommit = commit_number;
    this.station = station;
    this.#basis = { commit_number, state_digest };
    this.#observedAt = performance.now();
  }
}
