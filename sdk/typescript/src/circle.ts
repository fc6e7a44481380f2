/** The operations on one circle: messages, records, members and dry runs. */

import { encode } from "./borsh.js";
import { claimPendingRecords, type RecordFilter } from "./claims.js";
import { RealmlogError } from "./errors.js";
import { generateHex } from "./keys.js";
import { fetchEvents, type ListEventsOptions } from "./pages.js";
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
  type Committed,
  type Content,
  createRecord,
  type EventPage,
  type EventView,
  type Explanation,
  getTimeAfter,
  type Head,
  parseEvent,
  type RealmEvent,
  type RealmRecord,
} from "./types.js";
import type { Writer } from "./writer.js";

export interface DeleteOptions {
  /** The version that the record must have. The default is `any`. */
  expected?: ExpectedVersion;
  /** Ignores another actor's hold. It needs the admin role. */
  overrideHold?: boolean;
}

export interface PutOptions extends DeleteOptions {
  /** Holds the record until this time. A put without it ends the signer's hold. */
  holdUntil?: number | bigint | null;
}

export interface SubscribeOptions extends StreamOptions {
  /** The cursor to start after. The default is the start of the log. */
  after?: string;
  /** Includes every circle of the realm that the signer may read. */
  allCircles?: boolean;
}

/** Returns the body of a new realm or circle, with a random secret. */
export function createDescriptor(name: string): Buffer {
  return encode(CIRCLE_DESCRIPTOR, { secret: generateHex(32), name });
}

function createRecordAction(
  type: "record.put" | "record.delete",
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
  #secret?: Promise<string>;

  constructor(
    writer: Writer,
    readonly id: string,
  ) {
    this.#writer = writer;
    this.#session = writer.session;
    this.realmId = writer.session.realmId;
  }

  /** Returns the realm's head, once the node has the commit `minCommit`. */
  getHead(minCommit?: number): Promise<Head> {
    return this.#session.getHead(minCommit);
  }

  /** Commits any action, such as `{ type: "member.leave" }`. */
  sendAction(action: Action, content?: Content): Promise<Committed> {
    const body = content === undefined ? null : Buffer.from(content);
    return this.#writer.commitDraft({ circle: this.id, action, content: body });
  }

  /** Commits a message. */
  postMessage(content: Content): Promise<Committed> {
    return this.sendAction({ type: "message.post" }, content);
  }

  /** Creates a child circle that the signer owns. */
  async createCircle(name: string): Promise<Circle> {
    const committed = await this.sendAction({ type: "circle.create" }, createDescriptor(name));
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
  subscribe({ after, allCircles, ...options }: SubscribeOptions = {}): AsyncGenerator<RealmEvent> {
    return followEvents(this.#session, allCircles ? undefined : this.id, after, options);
  }

  /** Returns the first events that match, in log order or its reverse. */
  listEvents(options: ListEventsOptions = {}): Promise<EventPage> {
    return fetchEvents(this.#session, this.id, options);
  }

  /** Returns an event of the realm, or fails with `not_found`. */
  async getEvent(eventId: string): Promise<RealmEvent> {
    const { event } = await this.#session.fetchJson<{ event: EventView }>(`/events/${eventId}`);
    return parseEvent(event);
  }

  /** Reads a record, and verifies the station's proof of its value or absence. */
  async getRecord(key: string): Promise<RealmRecord | null> {
    return fetchRecord(this.#session, this.id, key, await this.#hashKey(key));
  }

  /** Returns the records whose key starts with `prefix`, sorted by key, without proofs. */
  async listRecords(prefix = ""): Promise<RealmRecord[]> {
    const { records } = await fetchRecords(this.#session, this.id, prefix);
    return [...records.values()].sort((left, right) => (left.key < right.key ? -1 : 1));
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
    const body = encode(RECORD_BODY, { key, value: Buffer.from(value) });
    const action = createRecordAction("record.put", await this.#hashKey(key), options);
    return this.sendAction(action, body);
  }

  /** Deletes a record. */
  async deleteRecord(key: string, options?: DeleteOptions): Promise<Committed> {
    const action = createRecordAction("record.delete", await this.#hashKey(key), options);
    return this.sendAction(action, encode(RECORD_BODY, { key, value: Buffer.alloc(0) }));
  }

  /** Compares and sets. Returns null if `record` is outdated or another actor holds it. */
  async updateRecord(
    { key, version: expected }: RealmRecord,
    value: Content,
    { holdMs }: { holdMs?: number } = {},
  ): Promise<RealmRecord | null> {
    const holdUntil = holdMs === undefined ? null : getTimeAfter(holdMs);
    try {
      const { version } = await this.putRecord(key, value, { expected, holdUntil });
      return createRecord(key, Buffer.from(value), version, holdUntil);
    } catch (error) {
      const code = error instanceof RealmlogError && error.code;
      if (code === "version_conflict" || code === "record_held") return null;
      throw error;
    }
  }

  /** Holds `record` for `holdMs`, or extends a hold. Returns null if the claim lost. */
  claimRecord(record: RealmRecord, options: { holdMs: number }): Promise<RealmRecord | null> {
    return this.updateRecord(record, record.value ?? record.text, options);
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
    );
  }

  /** Asks whether `action` would be allowed, and if not why. `key` selects a record. */
  async explainAction(
    action: "read" | "message.post" | "record.put" | "record.delete" | Action,
    key?: string,
  ): Promise<Explanation> {
    let fields: Action | null = null;
    if (action === "record.put" || action === "record.delete") {
      fields = createRecordAction(action, key === undefined ? ZERO_HASH : await this.#hashKey(key));
    } else if (action !== "read") {
      fields = typeof action === "string" ? { type: action } : action;
    }
    const { connection, signer, minCommit } = this.#session;
    const body = { realm: this.realmId, circle: this.id, action: fields, min_commit: minCommit };
    const authorization = signer.getAuthorization();
    return connection.fetchJson({ path: "/v1/explain", body, authorization });
  }

  async #hashKey(key: string): Promise<string> {
    // Concurrent callers share one request, and a failed request is not reused.
    this.#secret ??= this.#fetchSecret().catch((error) => {
      this.#secret = undefined;
      throw error;
    });
    return computeHash(RECORD_KEY, { secret: await this.#secret, key });
  }

  async #fetchSecret(): Promise<string> {
    const backoff = this.#session.connection.startBackoff();
    for (;;) {
      const view = (await this.#session.listCircles()).find(({ id }) => id === this.id);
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
