/** Commits several operations together, and repeats a function until its reads are current. */

import {
  type BodilessOperation,
  buildAction,
  isBodiless,
  type WritePolicy,
} from "./bodiless-operations.js";
import { encode } from "./borsh.js";
import type { Circle, DeleteOptions } from "./circle.js";
import { ERROR_CODES } from "./error-codes.js";
import {
  checkFields,
  hasCode,
  nameOperation,
  RealmlogError,
  UnknownOutcomeError,
} from "./errors.js";
import { computeCursor } from "./generation.js";
import {
  buildIdempotency,
  buildUpgradeError,
  fetchFirstTransaction,
  resolveRefusal,
} from "./idempotency.js";
import { checkRecordKey, encodeText } from "./names.js";
import {
  ACTION,
  type ExpectedVersion,
  type Idempotency,
  MAX_ENTRIES_PER_COMMIT,
  type OperationDescription,
  RECORD_BODY,
  ZERO_HASH,
} from "./protocol.js";
import { fetchChanges } from "./records.js";
import { countDraftBytes, type Draft } from "./submission.js";
import {
  type Committed,
  type CommittedTransaction,
  type Content,
  createRecord,
  encodeContent,
  type RealmRecord,
} from "./types.js";
import { checkBodyLength, type Writer } from "./writer.js";

const MAX_OPERATIONS = 1000;
const MAX_TRANSACTION_BYTES = 4 * 1024 * 1024;
/** How long a station may take to learn that a new member supports transactions. */
const ANNOUNCEMENT_TIMEOUT_MS = 3000;
/** The station stops at the first failed precondition, which can be the effect of an outdated read. */
const PRECONDITION_CODES = Object.entries(ERROR_CODES)
  .filter(([number]) => Number(number) >= 90 && Number(number) < 120)
  .map(([, code]) => code);

const TASK_FIELDS = [
  "key",
  "version",
  "attempt_count",
  "is_last_attempt",
  "claim_commit",
  "durationMs",
];
/** The fields of each operation, beside `action` and `circle`. */
const OPERATION_FIELDS = new Map([
  ["record.put", ["key", "value", "holdMs", "expected", "overrideHold"]],
  ["record.delete", ["key", "expected", "overrideHold"]],
  ["record.check", ["key", "expected"]],
  ["message.post", ["content"]],
  ["record.protect", ["key", "policy"]],
  ["record.reserve", ["key", "policy"]],
  ["circle.set_max_hold", ["maxHoldMs"]],
  ["task.claim", TASK_FIELDS],
  ["task.extend", TASK_FIELDS],
  ["task.release", TASK_FIELDS],
]);

/** One step of a transaction. `circle` defaults to the circle that commits it. */
export type Operation = { circle?: Circle } & (
  | ({ action: "record.put"; key: string; value: Content; holdMs?: number } & DeleteOptions)
  | ({ action: "record.delete"; key: string } & DeleteOptions)
  | { action: "record.check"; key: string; expected: ExpectedVersion }
  | { action: "message.post"; content: Content }
  | BodilessOperation
);

export interface IdempotencyOptions {
  /**
   * For 24 hours, the same request of this actor under this key returns the first receipts, and
   * another fails with `idempotency_conflict`.
   */
  idempotencyKey?: string;
}

export interface RunOptions extends IdempotencyOptions {
  /** Describes the function's arguments, so that `idempotencyKey` detects other ones. */
  request?: Content;
}

export interface TransactionResult<T> {
  /** What the last run returned. Undefined if an earlier call with the same key has committed. */
  value?: T;
  /** Null if the function wrote nothing. */
  committed: CommittedTransaction | null;
}

function encodeAction(operation: BodilessOperation): Buffer {
  try {
    return encode(ACTION, buildAction(operation, ZERO_HASH, 0));
  } catch (error) {
    if (error instanceof RealmlogError) throw error;
    throw new RealmlogError("invalid_request", `cannot encode ${operation.action}: ${error}`);
  }
}

/** Returns what a fingerprint covers of `operation`. */
function describeOperation(operation: Operation, circle: string): OperationDescription {
  const names = OPERATION_FIELDS.get(operation.action);
  if (names) checkFields(operation.action, operation, ["action", "circle", ...names]);
  const defaults = {
    circle,
    key: "",
    content: Buffer.alloc(0),
    hold_ms: null,
    override_hold: false,
  };
  if (operation.action === "message.post") {
    const content = encodeContent(operation.content);
    return { ...defaults, permission: operation.action, content, expected: "any" };
  }
  if (isBodiless(operation)) {
    const { key = "" } = operation;
    encodeText("the key", key);
    const durationMs = "durationMs" in operation ? operation.durationMs : undefined;
    const hold_ms = durationMs === undefined ? null : Math.round(durationMs);
    return {
      ...defaults,
      permission: "read",
      key,
      content: encodeAction(operation),
      expected: "any",
      hold_ms,
    };
  }
  encodeText("the key", operation.key);
  const fields = { ...defaults, key: operation.key, expected: operation.expected ?? "any" };
  switch (operation.action) {
    case "record.check":
      if (operation.expected === undefined) {
        throw new RealmlogError("invalid_request", "record.check needs `expected`");
      }
      return { ...fields, permission: "read" };
    case "record.delete":
      return { ...fields, permission: operation.action, override_hold: !!operation.overrideHold };
    case "record.put":
      checkRecordKey(operation.key);
      return {
        ...fields,
        permission: operation.action,
        content: encodeContent(operation.value),
        hold_ms: operation.holdMs === undefined ? null : Math.round(operation.holdMs),
        override_hold: !!operation.overrideHold,
      };
    default:
      throw new RealmlogError("invalid_request", "`action` is not one that a transaction can have");
  }
}

/** Commits transactions whose operations default to `circle`. */
export class Committer {
  constructor(
    readonly writer: Writer,
    readonly circle: Circle,
  ) {}

  selectCircle(circle = this.circle): Circle {
    if (circle.realmId === this.circle.realmId) return circle;
    const message = `circle ${circle.id} is not in realm ${this.circle.realmId}`;
    throw new RealmlogError("invalid_request", message);
  }

  async commitTransaction(
    operations: Operation[],
    options: IdempotencyOptions,
  ): Promise<CommittedTransaction> {
    checkFields("`options`", options, ["idempotencyKey"]);
    const { idempotencyKey } = options;
    const { session } = this.writer;
    const descriptions = this.#describeOperations(operations);
    const idempotency =
      idempotencyKey === undefined
        ? undefined
        : await buildIdempotency(session, idempotencyKey, descriptions);
    const committed = await this.#attemptOperations(operations, descriptions, idempotency).catch(
      (error) => this.#resolveFailure(idempotency, error),
    );
    for (const { permission, circle, key, hold_ms } of descriptions) {
      if (permission.startsWith("record.")) {
        session.seenVersions.observeWrite(circle + key, hold_ms !== null);
      }
    }
    return committed;
  }

  /** Returns the first receipt. An error names no operation, since the caller has listed none. */
  async commitOperations(...operations: Operation[]): Promise<Committed> {
    try {
      return (await this.commitTransaction(operations, {})).operations[0];
    } catch (error) {
      const hasIndex = error instanceof RealmlogError && error.operationIndex !== undefined;
      throw hasIndex ? nameOperation(error, undefined) : error;
    }
  }

  async runTransaction<T>(
    run: (transaction: Transaction) => Promise<T> | T,
    options: RunOptions,
  ): Promise<TransactionResult<T>> {
    checkFields("`options`", options, ["idempotencyKey", "request"]);
    const { idempotencyKey, request = "" } = options;
    const { session } = this.writer;
    const idempotency =
      idempotencyKey === undefined
        ? undefined
        : await buildIdempotency(session, idempotencyKey, encodeContent(request));
    const result: TransactionResult<T> = await this.#repeatFunction(run, idempotency).catch(
      async (error) => ({ committed: await this.#resolveFailure(idempotency, error) }),
    );
    if (result.committed || !idempotency) return result;
    const committed = await this.writer.unresolvedTransactions.resolveEarlierCalls(idempotency);
    return committed ? { committed } : result;
  }

  async #repeatFunction<T>(
    run: (transaction: Transaction) => Promise<T> | T,
    idempotency?: Idempotency,
  ): Promise<TransactionResult<T>> {
    const { session } = this.writer;
    const backoff = session.connection.startBackoff();
    for (;;) {
      const result = await this.#runFunction(run, idempotency);
      if (!(result instanceof RealmlogError)) return result;
      if (!(await backoff.wait())) throw result;
      // This client's node may lack the commit that has caused the conflict.
      await session.getStationHead();
    }
  }

  /** Returns the `version_conflict` if a read of `run` is outdated. */
  async #runFunction<T>(
    run: (transaction: Transaction) => Promise<T> | T,
    idempotency?: Idempotency,
  ): Promise<TransactionResult<T> | RealmlogError> {
    const transaction = new Transaction(this);
    const [output] = await Promise.allSettled([(async () => run(transaction))()]);
    const operations = transaction.listOperations();
    if (output.status === "fulfilled" && operations.length > 0) {
      try {
        const descriptions = this.#describeOperations(operations);
        const committed = await this.#attemptOperations(operations, descriptions, idempotency);
        return { value: committed.is_repeated ? undefined : output.value, committed };
      } catch (error) {
        if (hasCode(error, "version_conflict")) return error;
        const isPrecondition = PRECONDITION_CODES.some((code) => hasCode(error, code));
        if (isPrecondition && !(await transaction.hasCurrentReads())) return buildOutdatedError();
        throw error;
      }
    }
    // The function may have failed on the effects of an earlier call, or on outdated reads.
    const committed =
      idempotency && (await fetchFirstTransaction(this.writer.session, idempotency));
    if (committed) return { committed };
    if (!(await transaction.hasCurrentReads())) return buildOutdatedError();
    if (output.status === "rejected") throw output.reason;
    return { value: output.value, committed: null };
  }

  /** Commits `operations`, or finds the transaction that holds their key. */
  async #attemptOperations(
    operations: Operation[],
    descriptions: OperationDescription[],
    idempotency?: Idempotency,
  ): Promise<CommittedTransaction> {
    const committed = await this.#createDrafts(operations, descriptions).then(
      (drafts) => this.#commitDrafts(drafts, idempotency),
      async (error) => {
        // A repetition needs no expected version, whatever the client has read since.
        const first =
          idempotency && (await resolveRefusal(this.writer.session, idempotency, error));
        if (first) return first;
        throw error;
      },
    );
    if (idempotency) this.writer.unresolvedTransactions.removeKey(idempotency);
    return committed;
  }

  /** Throws `error`, unless an earlier call with `idempotency` has committed or still may. */
  async #resolveFailure(idempotency: Idempotency | undefined, error: unknown) {
    if (!idempotency || error instanceof UnknownOutcomeError) throw error;
    const first = await this.writer.unresolvedTransactions.resolveEarlierCalls(idempotency);
    if (first) return first;
    throw error;
  }

  #describeOperations(operations: Operation[]): OperationDescription[] {
    if (operations.length < 1 || operations.length > MAX_OPERATIONS) {
      const message = `the transaction has ${operations.length} operations, expected 1 to ${MAX_OPERATIONS}`;
      throw new RealmlogError("invalid_request", message);
    }
    return operations.map((operation, index) => {
      try {
        return describeOperation(operation, this.selectCircle(operation.circle).id);
      } catch (error) {
        throw error instanceof RealmlogError ? nameOperation(error, index) : error;
      }
    });
  }

  async #createDrafts(operations: Operation[], descriptions: OperationDescription[]) {
    const drafts: Draft[] = [];
    const writtenRecords = new Set<string>();
    for (const [index, operation] of operations.entries()) {
      try {
        const circle = this.selectCircle(operation.circle);
        const { key, permission } = descriptions[index];
        const isWritten = writtenRecords.has(circle.id + key);
        if (permission.startsWith("record.")) writtenRecords.add(circle.id + key);
        drafts.push(await this.#createDraft(operation, circle, descriptions[index], isWritten));
        checkBodyLength(drafts[index]);
      } catch (error) {
        throw error instanceof RealmlogError ? nameOperation(error, index) : error;
      }
    }
    const byteCount = drafts.reduce((total, draft) => total + countDraftBytes(draft), 0);
    if (byteCount > MAX_TRANSACTION_BYTES) {
      const message = `the operations have ${byteCount} bytes; the limit is ${MAX_TRANSACTION_BYTES}`;
      throw new RealmlogError("request_too_large", message);
    }
    return drafts;
  }

  async #createDraft(
    operation: Operation,
    selected: Circle,
    { circle, key, content, hold_ms, override_hold }: OperationDescription,
    isWritten: boolean,
  ): Promise<Draft> {
    const { session } = this.writer;
    if (isBodiless(operation)) {
      const hashedKey = operation.key === undefined ? ZERO_HASH : await selected.hashRecordKey(key);
      const end = hold_ms === null ? 0 : (await session.getRealmTime()) + hold_ms;
      const claimCommit = "claim_commit" in operation ? operation.claim_commit : undefined;
      return { circle, action: buildAction(operation, hashedKey, end), content: null, claimCommit };
    }
    const type = operation.action;
    if (operation.action === "message.post" || type === "message.post") {
      return { circle, action: { type: "message.post" }, content };
    }
    const expected =
      operation.expected ??
      (isWritten ? "any" : session.seenVersions.selectDefaultVersion(circle + key, key));
    const fields = { key: await selected.hashRecordKey(key), expected };
    if (type === "record.check") return { circle, action: { type, ...fields }, content: null };
    const hold_until = hold_ms === null ? null : (await session.getRealmTime()) + hold_ms;
    const action = { type, ...fields, hold_until, override_hold };
    return { circle, action, content: encode(RECORD_BODY, { key, value: content }) };
  }

  async #commitDrafts(drafts: Draft[], idempotency?: Idempotency): Promise<CommittedTransaction> {
    const { session } = this.writer;
    const backoff = session.connection.startBackoff();
    const deadline = performance.now() + ANNOUNCEMENT_TIMEOUT_MS;
    for (;;) {
      try {
        return await this.writer.commitTransaction(drafts, idempotency);
      } catch (error) {
        if (hasCode(error, "malformed")) throw buildUpgradeError();
        const first = idempotency && (await resolveRefusal(session, idempotency, error));
        if (first) return first;
        const isEarly = hasCode(error, "upgrade_required") && performance.now() < deadline;
        if (!(isEarly && (await backoff.wait()))) throw error;
      }
    }
  }
}

interface RecordAccess {
  circle: Circle;
  key: string;
  /** Null for an absent record. */
  record: RealmRecord | null;
}

interface RecordWrites {
  circle: Circle;
  key: string;
  /** The writes that have an effect, in order. Null deletes the record. */
  records: (RealmRecord | null)[];
  protection?: WritePolicy;
}

function buildOutdatedError(): RealmlogError {
  return new RealmlogError("version_conflict", "a record has changed since the function read it");
}

function getVersion(record: RealmRecord | null): ExpectedVersion {
  return record?.version ?? "absent";
}

/** The reads and the buffered writes of one run of a function. See `Circle.runTransaction`. */
export class Transaction {
  readonly #committer: Committer;
  readonly #reads = new Map<string, RecordAccess>();
  readonly #writes = new Map<string, RecordWrites>();
  readonly #posts: Operation[] = [];

  constructor(committer: Committer) {
    this.#committer = committer;
  }

  /** Reads a record. One that this run has written has version 0. */
  async getRecord(key: string, options: { circle?: Circle } = {}): Promise<RealmRecord | null> {
    checkFields("`options`", options, ["circle"]);
    const circle = this.#committer.selectCircle(options.circle);
    const name = circle.id + key;
    if (!this.#writes.has(name) && !this.#reads.has(name)) {
      const record = await circle.getRecord(key);
      if (!this.#reads.has(name)) this.#reads.set(name, { circle, key, record });
    }
    const writes = this.#writes.get(name);
    return (writes ? writes.records.at(-1) : this.#reads.get(name)?.record) ?? null;
  }

  /** Writes a record at the commit. */
  putRecord(
    key: string,
    value: Content,
    options: { circle?: Circle; protection?: WritePolicy } = {},
  ): void {
    checkFields("`options`", options, ["circle", "protection"]);
    const circle = this.#committer.selectCircle(options.circle);
    const record = createRecord(key, encodeContent(value), 0);
    const writes = this.#writes.get(circle.id + key) ?? { circle, key, records: [] };
    if (writes.records.at(-1)) writes.records.pop();
    writes.records.push(record);
    writes.protection = options.protection ?? writes.protection;
    this.#writes.set(circle.id + key, writes);
  }

  /** Deletes a record at the commit. One that has not been read must exist then. */
  deleteRecord(key: string, options: { circle?: Circle } = {}): void {
    checkFields("`options`", options, ["circle"]);
    const circle = this.#committer.selectCircle(options.circle);
    const name = circle.id + key;
    // Without a read, only that put makes sure that the record exists.
    const firstPut = !this.#reads.has(name) && this.#writes.get(name)?.records[0];
    if (this.#reads.get(name)?.record === null) this.#writes.delete(name);
    else this.#writes.set(name, { circle, key, records: firstPut ? [firstPut, null] : [null] });
  }

  /** Posts a message at the commit. */
  postMessage(content: Content, options: { circle?: Circle } = {}): void {
    checkFields("`options`", options, ["circle"]);
    this.#posts.push({ action: "message.post", content, circle: options.circle });
  }

  /** Lists the checks, the writes and the posts, or nothing if there are only checks. */
  listOperations(): Operation[] {
    if (this.#writes.size + this.#posts.length === 0) return [];
    const operations: Operation[] = [];
    for (const [name, { circle, key, record }] of this.#reads) {
      if (this.#writes.has(name)) continue;
      operations.push({ action: "record.check", circle, key, expected: getVersion(record) });
    }
    for (const [name, { circle, key, records, protection }] of this.#writes) {
      for (const [index, record] of records.entries()) {
        const read = index === 0 && this.#reads.get(name);
        const fields = { circle, key, expected: read ? getVersion(read.record) : ("any" as const) };
        operations.push(
          record?.value
            ? { action: "record.put", ...fields, value: record.value }
            : { action: "record.delete", ...fields },
        );
      }
      if (protection)
        operations.push({ action: "record.protect", circle, key, policy: protection });
    }
    return [...operations, ...this.#posts];
  }

  /** Returns whether every record that has been read has its version at one current commit. */
  async hasCurrentReads(): Promise<boolean> {
    if (this.#reads.size === 0) return true;
    const { session } = this.#committer.writer;
    const cursor = computeCursor(await session.getStationHead());
    const absentReads = new Map<string, RecordAccess[]>();
    for (const read of this.#reads.values()) {
      const { circle, key, record } = read;
      if (getVersion(await circle.getRecord(key)) !== getVersion(record)) return false;
      if (record === null && this.#reads.size > 1) {
        absentReads.set(circle.id, [...(absentReads.get(circle.id) ?? []), read]);
      }
    }
    // No version returns, but a record that is absent again can have existed at `cursor`.
    const through = `${session.minCommit}.${MAX_ENTRIES_PER_COMMIT - 1}`;
    for (const [circleId, reads] of absentReads) {
      const { changes } = await fetchChanges(session, circleId, reads[0].key, cursor, through);
      for (const { circle, key } of reads) {
        if (changes.has(await circle.hashRecordKey(key))) return false;
      }
    }
    return true;
  }
}
