/** The operations on one circle: messages, records, members and dry runs. */

import { buildAction, type WritePolicy } from "./bodiless-operations.js";
import { encode } from "./borsh.js";
import { claimPendingRecords, type RecordFilter } from "./claims.js";
import { checkFields, checkObject, RealmlogError, UnknownOutcomeError } from "./errors.js";
import { hashIdempotencyKey } from "./idempotency.js";
import { generateHex } from "./keys.js";
import { checkCircleName, checkRecordKey, encodeText, parseId } from "./names.js";
import { DEFAULT_PAGE_ITEMS, fetchEvents, type ListEventsOptions } from "./pages.js";
import {
  type Action,
  CIRCLE_DESCRIPTOR,
  computeHash,
  type ExpectedVersion,
  type Identity,
  RECORD_BODY,
  RECORD_KEY,
  type Role,
  ZERO_HASH,
} from "./protocol.js";
import { fetchRecord, fetchRecords, followRecords } from "./records.js";
import type { RealmSession } from "./session.js";
import { followEvents, type StreamOptions } from "./subscription.js";
import {
  type ClaimOptions,
  changeTask,
  claimFreeTasks,
  completeClaimedTask,
  fetchDeadTasks,
} from "./tasks.js";
import {
  Committer,
  type IdempotencyOptions,
  type Operation,
  type RunOptions,
  type Transaction,
  type TransactionResult,
} from "./transactions.js";
import {
  type Committed,
  type CommittedTransaction,
  type Content,
  createRecord,
  type EventPage,
  type EventView,
  type Explanation,
  encodeContent,
  type Head,
  parseEvent,
  type RealmEvent,
  type RealmRecord,
  type RecordPage,
  roundBigInts,
  type StoredPolicy,
  type Task,
} from "./types.js";
import type { Writer } from "./writer.js";

const DELETE_OPTIONS = ["expected", "overrideHold"];

export interface DeleteOptions {
  /**
   * The version that the record must have. It is required for a record that this client has read
   * or claimed. For any other, the default is `any`, which overwrites.
   */
  expected?: ExpectedVersion;
  /** Ignores another actor's hold. It needs the admin role. */
  overrideHold?: boolean;
}

export interface PutOptions extends DeleteOptions {
  /** Holds the record until this time. A put without it ends the signer's hold. */
  holdUntil?: number | bigint | null;
  /**
   * Restricts the record's writers until it is deleted. It fails with `not_author` unless this put
   * creates the record, or this person has set its current protection.
   */
  protection?: WritePolicy;
}

export interface SubscribeOptions extends StreamOptions {
  /** The cursor to start after. The default is the start of the log. */
  after?: string;
  /** Includes every circle of the realm that the signer may read. */
  allCircles?: boolean;
}

/** Returns the body of a new realm or circle, with a random secret. */
export function createDescriptor(name: string): Buffer {
  checkCircleName(name);
  return encode(CIRCLE_DESCRIPTOR, { secret: generateHex(32), name });
}

function createRecordAction(
  type: "record.put" | "record.delete" | "record.check",
  key: string,
  { expected = "any", holdUntil = null, overrideHold = false }: PutOptions = {},
): Action {
  const fields = { key, expected, override_hold: overrideHold };
  return type === "record.put" ? { type, ...fields, hold_until: holdUntil } : { type, ...fields };
}

/**
 * A circle as one client sees it. Get one from `Client.openCircle`.
 *
 * A write resolves after its receipt is verified. Concurrent writes are batched, in no particular
 * order.
 */
export class Circle {
  readonly realmId: string;
  readonly #session: RealmSession;
  readonly #writer: Writer;
  readonly #committer: Committer;
  #secret?: Promise<string>;

  constructor(
    writer: Writer,
    readonly id: string,
  ) {
    this.#writer = writer;
    this.#session = writer.session;
    this.#committer = new Committer(writer, this);
    this.realmId = writer.session.realmId;
  }

  /** Returns the realm's head, once the node has the commit `minCommit`. */
  getHead(minCommit?: number): Promise<Head> {
    return this.#session.getHead(minCommit);
  }

  /** Commits any action, such as `{ type: "member.leave" }`. */
  async sendAction(action: Action, content?: Content): Promise<Committed> {
    const body = content === undefined ? null : encodeContent(content);
    return this.#writer.commitDraft({ circle: this.id, action, content: body });
  }

  /** Commits a message. */
  postMessage(content: Content, options?: IdempotencyOptions): Promise<Committed> {
    if (Object.values(options ?? {}).every((value) => value === undefined)) {
      return this.sendAction({ type: "message.post" }, content);
    }
    const committed = this.commitTransaction([{ action: "message.post", content }], options);
    return committed.then(({ operations }) => operations[0]);
  }

  /** Commits all `operations` in order, or none. An error's `operationIndex` names the cause. */
  commitTransaction(
    operations: Operation[],
    options: IdempotencyOptions = {},
  ): Promise<CommittedTransaction> {
    return this.#committer.commitTransaction(operations, options);
  }

  /**
   * Runs `run`, and commits its writes if the records that it has read are unchanged. Otherwise it
   * runs it again, until `retryTimeoutMs`. An exception commits nothing.
   */
  runTransaction<T>(
    run: (transaction: Transaction) => Promise<T> | T,
    options: RunOptions = {},
  ): Promise<TransactionResult<T>> {
    return this.#committer.runTransaction(run, options);
  }

  /** Replaces the content of this person's message, whose post has the event id `post`. */
  async editMessage(post: string, content: Content): Promise<Committed> {
    return this.sendAction(
      { type: "message.edit", ...(await this.#referToMessage(post)) },
      content,
    );
  }

  /**
   * Erases a message and its edits. A circle's admin can redact anyone's.
   *
   * A closed realm makes no commit, so there it returns null once the body reads as redacted.
   */
  async redactMessage(post: string): Promise<Committed | null> {
    const message = await this.#referToMessage(post);
    try {
      return await this.sendAction({ type: "message.redact", ...message });
    } catch (error) {
      const reason = error instanceof UnknownOutcomeError && error.cause;
      const isClosed = reason instanceof RealmlogError && reason.code === "realm_closed";
      if (isClosed && (await this.#waitUntilRedacted(post).catch(() => false))) return null;
      throw error;
    }
  }

  /** Returns false if `retryTimeoutMs` passes first. */
  async #waitUntilRedacted(post: string): Promise<boolean> {
    const backoff = this.#session.connection.startBackoff();
    while ((await this.getEvent(post)).body_status !== "redacted") {
      if (!(await backoff.wait())) return false;
    }
    return true;
  }

  /** Creates a child circle that the signer owns. No visible child may have that name. */
  async createCircle(name: string): Promise<Circle> {
    const descriptor = createDescriptor(name);
    // The check must cover the circles of other clients.
    const head = await this.#session.getStationHead();
    const views = await this.#session.listCircles();
    if (views.some((view) => view.parent === this.id && view.name === name)) {
      throw new RealmlogError("invalid_request", `circle "${name}" already exists`);
    }
    const committed = await this.#writer.commitDraft({
      circle: this.id,
      action: { type: "circle.create" },
      content: descriptor,
      checkedCommit: head.commit_number,
    });
    return new Circle(this.#writer, committed.event_id);
  }

  /** Adds `member`, who must be in the parent circle if there is one. */
  addMember(member: Identity, role: Role = "writer"): Promise<Committed> {
    return this.sendAction({ type: "member.add", member, role });
  }

  /** Removes `member` from this circle and its descendants. */
  removeMember(member: Identity): Promise<Committed> {
    return this.sendAction({ type: "member.remove", member });
  }

  /** Yields each event once, in order, across node failures. */
  subscribe(options: SubscribeOptions = {}): AsyncGenerator<RealmEvent> {
    checkFields("`options`", options, ["after", "allCircles", "signal", "onStale"]);
    const { after, allCircles } = options;
    return followEvents(this.#session, allCircles ? undefined : this.id, after, options);
  }

  /** Returns the first events that match, in log order or its reverse. */
  async listEvents(options: ListEventsOptions = {}): Promise<EventPage> {
    checkObject("`options`", options);
    return fetchEvents(this.#session, this.id, options);
  }

  /** Returns an event of the realm, or fails with `not_found` as of the station's head. */
  async getEvent(eventId: string): Promise<RealmEvent> {
    const path = `/events/${parseId("event id", eventId)}`;
    const fetchEvent = () => this.#session.fetchJson<{ event: EventView }>(path);
    const { event } = await fetchEvent().catch(async (error) => {
      const code = error instanceof RealmlogError ? error.code : undefined;
      if (code !== "not_found" && code !== "unverified_absence") throw error;
      await this.#session.getStationHead();
      return fetchEvent();
    });
    return parseEvent(event);
  }

  /** Reads a record, and verifies the station's proof of its value or absence. */
  async getRecord(key: string): Promise<RealmRecord | null> {
    return fetchRecord(this.#session, this.id, key, await this.hashRecordKey(key));
  }

  /** Returns the records whose key starts with `prefix`, sorted by key, without proofs. */
  async listRecords(prefix = ""): Promise<RealmRecord[]> {
    return (await this.listRecordPage(prefix, { limit: Infinity })).records;
  }

  /**
   * Like `listRecords`, for the first `limit` records after another page's `next`. A page is of one
   * commit, so a concurrent write can make it longer or shorter.
   */
  async listRecordPage(
    prefix = "",
    options: { limit?: number; after?: string | null } = {},
  ): Promise<RecordPage> {
    checkFields("`options`", options, ["limit", "after"]);
    const { limit = DEFAULT_PAGE_ITEMS, after } = options;
    const { records, next } = await fetchRecords(this.#session, this.id, prefix, limit, after);
    return { records: [...records.values()], next };
  }

  /** Yields the records whose key starts with `prefix`, then every change, with no gap. */
  watchRecords(
    prefix = "",
    signal?: AbortSignal,
    onStale?: StreamOptions["onStale"],
  ): AsyncGenerator<RealmRecord> {
    return followRecords(this.#session, this.id, prefix, { signal, onStale });
  }

  /** Writes a record. */
  async putRecord(key: string, value: Content, options?: PutOptions): Promise<Committed> {
    checkRecordKey(key);
    checkFields("`options`", options ?? {}, [...DELETE_OPTIONS, "holdUntil", "protection"]);
    if (!options?.protection) return this.#writeRecord(key, encodeContent(value), options);
    const { protection: policy, holdUntil, ...conditions } = options;
    const holdMs =
      holdUntil == null
        ? undefined
        : Math.max(0, Number(holdUntil) - (await this.#session.getRealmTime()));
    return this.#committer.commitOperations(
      { action: "record.put", key, value, holdMs, ...conditions },
      { action: "record.protect", key, policy },
    );
  }

  /** As an admin, restricts the writers of a record that does not exist. Null ends that. */
  reserveRecord(key: string, policy: WritePolicy | null): Promise<Committed> {
    return this.#committer.commitOperations({ action: "record.reserve", key, policy });
  }

  /** Returns the reservation of `key`, whether or not its record exists. */
  async getReservation(key: string): Promise<StoredPolicy | null> {
    const path = `/circles/${this.id}/record`;
    return (
      (await this.#session.fetchJson<{ reservation?: StoredPolicy }>(path, { key })).reservation ??
      null
    );
  }

  /** As an admin, limits the later holds and delays in this circle. The default is 31 days. */
  setMaxHold(maxHoldMs: number): Promise<Committed> {
    return this.#committer.commitOperations({ action: "circle.set_max_hold", maxHoldMs });
  }

  /** Holds the oldest free record of `prefix`. Returns null if there is none within `timeoutMs`. */
  async claimNext(prefix: string, options: ClaimOptions): Promise<Task | null> {
    return (await claimFreeTasks(this.#committer, prefix, 1, options))[0] ?? null;
  }

  /** Like `claimNext`, for up to `limit` tasks. */
  claimTasks(prefix: string, options: ClaimOptions & { limit: number }): Promise<Task[]> {
    return claimFreeTasks(this.#committer, prefix, options.limit, options);
  }

  /**
   * Deletes `task` and commits `operations` together. Returns null if the claim is lost: it was
   * released, or the task has been claimed or written since.
   */
  completeTask(task: Task, operations: Operation[] = []): Promise<CommittedTransaction | null> {
    return completeClaimedTask(this.#committer, task, operations);
  }

  /** Holds `task` for `holdMs` from now. Returns false if the claim is lost. */
  extendTask(task: Task, { holdMs }: { holdMs: number }): Promise<boolean> {
    return changeTask(this.#committer, "task.extend", task, Number(holdMs));
  }

  /** Lets workers claim `task` after `delayMs`. Returns false if the claim is lost. */
  async releaseTask(task: Task, options: { delayMs?: number } = {}): Promise<boolean> {
    checkFields("`options`", options, ["delayMs"]);
    return changeTask(this.#committer, "task.release", task, options.delayMs || undefined);
  }

  /** Returns the records whose last attempt has ended, in no particular order. */
  listDeadTasks(prefix = "", { limit = Infinity } = {}): Promise<RealmRecord[]> {
    return fetchDeadTasks(this.#committer, prefix, limit);
  }

  /** Makes a dead task the newest of its queue. Returns false if `record` is outdated. */
  async retryTask(record: RealmRecord): Promise<boolean> {
    // A worker can extend its ended hold, and a station of 0.3.0 lets that worker's actor write.
    const head = await this.#session.getStationHead();
    const holdEnd = (await this.getRecord(record.key))?.hold_until ?? 0;
    if (holdEnd > (await this.#session.getRealmTime())) return false;
    const { key, version } = record;
    const value = record.value ?? record.text;
    return (await this.#replaceRecord(key, version, value, undefined, head.commit_number)) !== null;
  }

  /** Deletes a record. */
  async deleteRecord(key: string, options?: DeleteOptions): Promise<Committed> {
    checkFields("`options`", options ?? {}, DELETE_OPTIONS);
    return this.#writeRecord(key, null, options);
  }

  /**
   * Compares and sets. Returns null if `record` is outdated or another actor holds it.
   * This client's own `extendHold` does not outdate `record`.
   */
  async updateRecord(
    { key, version }: RealmRecord,
    value: Content,
    options: { holdMs?: number } = {},
  ): Promise<RealmRecord | null> {
    checkFields("`options`", options, ["holdMs"]);
    const expected = this.#session.seenVersions.getExtendedVersion(this.id + key, version);
    return this.#replaceRecord(key, expected, value, options.holdMs);
  }

  async #replaceRecord(
    key: string,
    expected: number,
    value: Content,
    holdMs?: number,
    checkedCommit?: number,
  ): Promise<RealmRecord | null> {
    checkRecordKey(key);
    const holdUntil =
      holdMs === undefined ? null : (await this.#session.getRealmTime()) + Math.round(holdMs);
    try {
      const content = encodeContent(value);
      const options = { expected, holdUntil };
      const { version } = await this.#writeRecord(key, content, options, checkedCommit);
      return createRecord(key, Buffer.from(value), version, holdUntil);
    } catch (error) {
      const code = error instanceof RealmlogError && error.code;
      if (code === "version_conflict" || code === "record_held") return null;
      throw error;
    }
  }

  /** Holds `record` for `holdMs`. Returns null if it is outdated or anyone holds it. */
  async claimRecord(record: RealmRecord, options: { holdMs: number }): Promise<RealmRecord | null> {
    // The station lets a holder write, so it cannot separate workers that share a credential.
    if ((record.hold_until ?? 0) > (await this.#session.getRealmTime())) return null;
    return this.#replaceRecord(
      record.key,
      record.version,
      record.value ?? record.text,
      options.holdMs,
    );
  }

  /** Holds a claimed `record` for `holdMs` from now. Returns null if it is outdated. */
  async extendHold(record: RealmRecord, options: { holdMs: number }): Promise<RealmRecord | null> {
    const { seenVersions } = this.#session;
    const recordId = this.id + record.key;
    const version = seenVersions.getExtendedVersion(recordId, record.version);
    const value = record.value ?? record.text;
    const extended = await this.#replaceRecord(record.key, version, value, options.holdMs);
    if (extended) seenVersions.observeExtension(recordId, version, extended.version);
    return extended;
  }

  /**
   * Claims and yields pending records one at a time, including those whose hold has ended.
   * Complete each with `updateRecord`, which fails if another agent has claimed it since.
   */
  claimRecords(
    isPending: RecordFilter,
    options: { holdMs: number; prefix?: string },
  ): AsyncGenerator<RealmRecord> {
    return claimPendingRecords(
      (signal) => this.watchRecords(options.prefix, signal),
      isPending,
      (record) => this.claimRecord(record, options),
      () => this.#session.getRealmTime(),
    );
  }

  /** Asks whether `action` would be allowed, and if not why. `key` selects a record. */
  async explainAction(
    action:
      | "read"
      | "message.post"
      | "record.put"
      | "record.delete"
      | "record.check"
      | "record.protect"
      | "record.reserve"
      | Action,
    key?: string,
    { idempotencyKey }: IdempotencyOptions = {},
  ): Promise<Explanation> {
    let fields: Action | null = null;
    const hashKey = async () => (key === undefined ? ZERO_HASH : this.hashRecordKey(key));
    if (action === "record.put" || action === "record.delete" || action === "record.check") {
      fields = createRecordAction(action, await hashKey());
    } else if (action === "record.protect" || action === "record.reserve") {
      fields = buildAction({ action, key: key ?? "", policy: {} }, await hashKey(), 0);
    } else if (action !== "read") {
      fields = typeof action === "string" ? { type: action } : action;
    }
    const { connection, signer, minCommit } = this.#session;
    const body = { realm: this.realmId, circle: this.id, action: fields, min_commit: minCommit };
    const idempotency_key =
      idempotencyKey === undefined
        ? undefined
        : await hashIdempotencyKey(this.#session, idempotencyKey);
    const request = { path: "/v1/explain", body: { ...body, idempotency_key } };
    for (;;) {
      const credential = signer.getCredential();
      const explanation = await signer.fetchJson<Explanation>(connection, request);
      const { error } = explanation;
      const reason = error && new RealmlogError(error.code, error.message);
      if (!(await signer.waitForRenewal(credential, reason))) return roundBigInts(explanation);
    }
  }

  /** Puts `value`, or deletes the record if it is null. */
  async #writeRecord(
    key: string,
    value: Buffer | null,
    options: PutOptions = {},
    checkedCommit?: number,
  ): Promise<Committed> {
    const { seenVersions } = this.#session;
    const record = this.id + key;
    const expected = options.expected ?? seenVersions.selectDefaultVersion(record, key);
    const type = value ? "record.put" : "record.delete";
    const action = createRecordAction(type, await this.hashRecordKey(key), {
      ...options,
      expected,
    });
    const body = encode(RECORD_BODY, { key, value: value ?? Buffer.alloc(0) });
    const draft = { circle: this.id, action, content: body, checkedCommit };
    const committed = await this.#writer.commitDraft(draft);
    seenVersions.observeWrite(record, options.holdUntil != null);
    return committed;
  }

  /** An action with another author or circle than the post's would name no message. */
  async #referToMessage(post: string): Promise<{ author: Identity; post: string }> {
    const { action, circle, author, event_id } = await this.getEvent(post);
    if (action.type !== "message.post" || circle !== this.id) {
      throw new RealmlogError(
        "invalid_request",
        `event ${post} is not a post in circle ${this.id}`,
      );
    }
    return { author: { organization: author.organization, person: author.person }, post: event_id };
  }

  /** Hashes `key` with the circle's secret, as actions and the state hold it. */
  async hashRecordKey(key: string): Promise<string> {
    encodeText("the key", key);
    // Concurrent callers share one request, and a failed request is not reused.
    this.#secret ??= this.#fetchSecret().catch((error) => {
      this.#secret = undefined;
      throw error;
    });
    return computeHash(RECORD_KEY, { secret: await this.#secret, key });
  }

  async #fetchSecret(): Promise<string> {
    const backoff = this.#session.connection.startBackoff();
    for (let hasStationHead = false; ;) {
      const view = (await this.#session.listCircles()).find(({ id }) => id === this.id);
      if (!view && !hasStationHead) {
        await this.#session.getStationHead();
        hasStationHead = true;
        continue;
      }
      if (!view) throw new RealmlogError("not_circle_member", `circle ${this.id} is not visible`);
      if (view.secret !== null) return view.secret;
      if (view.name !== null) {
        throw new RealmlogError("out_of_scope", `the scope excludes records of circle ${this.id}`);
      }
      const message = `the node has not received the secret of circle ${this.id}`;
      await backoff.waitOrThrow(new RealmlogError("replica_behind", message, true));
    }
  }
}
