/**
 * The public value types. Ids are hexadecimal, and times are milliseconds since the Unix epoch.
 * Fields have the names that the HTTP API gives them.
 */

import { parse } from "lossless-json";
import { RealmlogError } from "./errors.js";
import { encodeText } from "./names.js";
import type { Action, Basis, Grant, Identity, PolicyFields, Receipt, Role } from "./protocol.js";

export type Content = string | Uint8Array;
export type ContentView = { text: string } | { base64: string } | null;
export type BodyStatus = "available" | "none" | "unavailable" | "gone" | "redacted" | "malformed";
export type StaleReason =
  | "station_unreachable"
  | "catching_up"
  | "waiting_for_body"
  | "realm_stopped"
  | "access_ended"
  | "reconnecting";

/** An event's signer. Person and agent names are null outside their organization. */
export interface Author extends Identity {
  agent: string | null;
  organization_name: string | null;
  person_name: string | null;
  agent_name: string | null;
  /** Declared by the person and unverified. Show it only together with the organization. */
  display_name?: string;
}

/** The newest commit of a realm on one node. */
export interface Head extends Basis {
  commit_hash: string;
  timestamp: number;
  event_count: number;
  station: string;
  /** Present if a recovery may have lost history. */
  generation?: Generation;
}

/** Cursors, `min_commit` and versions add `offset` to the commits from `first_commit` on. */
export interface Generation {
  first_commit: number;
  offset: number;
}

/** A realm of which the signer's person is a member. */
export interface Realm {
  id: string;
  name: string | null;
  role: Role;
  head: Head;
  is_pending: boolean;
  stop_reason: { code: string; message: string } | null;
}

export interface RealmList {
  realms: Realm[];
  /** The node is still fetching or confirming realms that it omits. */
  is_incomplete: boolean;
  /** Any missing realm is refused by the mirror policy, or unknown to the node. */
  has_all_known_realms: boolean;
  /** What a stream of all realms that starts now needs besides the cursors of `realms`. */
  start_cursors?: Record<string, string>;
}

/** The result of a dry run against commit `commit_number`. */
export interface Explanation {
  allowed: boolean;
  commit_number: number | null;
  rule: string | null;
  error: { code: string; message: string } | null;
  failing_link: { id: string; name: string | null; grant: Grant } | null;
  remedy: string | null;
}

/** A committed event and its verified receipt. */
export interface Committed {
  event_id: string;
  commit_number: number;
  cursor: string;
  /** The record's new version, if the event is a `record.put`. */
  version: number;
  receipt: Receipt;
}

/** A committed transaction. */
export interface CommittedTransaction {
  id: string;
  /** One item per operation. */
  operations: Committed[];
  /** An earlier call with the same idempotency key has committed it. */
  is_repeated: boolean;
}

/** The transaction of which an event is an operation. */
export interface TransactionView {
  id: string;
  index: number;
  /** It includes checks, and the operations in circles that the reader may not see. */
  count: number;
  /** The next event of a subscription is another operation of this transaction. */
  has_more: boolean;
}

/** A committed event. */
export interface RealmEvent {
  cursor: string;
  event_id: string;
  timestamp: number;
  circle: string;
  author: Author;
  action: Action;
  message_id: string | null;
  body_status: BodyStatus;
  key: string | null;
  /** A message, a record's value or a new circle's name. */
  content: Buffer | null;
  /**
   * `content` as UTF-8 with invalid bytes replaced, or `""` for an event without a body. It is null
   * if the event has a body that cannot be read; `body_status` says why.
   */
  text: string | null;
  transaction?: TransactionView;
}
export type EventView = Omit<RealmEvent, "content" | "text"> & { content: ContentView };

/** Events in the requested order. If `has_more`, `cursor` is the next `after` or `before`. */
export interface EventPage {
  events: RealmEvent[];
  cursor: string;
  has_more: boolean;
}

/** A protection or reservation. `author` is the record's creator, or the admin who has reserved. */
export interface StoredPolicy extends PolicyFields {
  author: Identity;
}

/** The put of a predecessor realm that a copied record cites, as the node has verified it. */
export interface RecordOrigin {
  status: "verified" | "superseded" | "unverified" | "invalid";
  realm: string;
  event_id: string | null;
  author: Author | null;
  timestamp: number | null;
}

/**
 * One version of a record. The changes that `watchRecords` yields have no `protection`,
 * `reservation`, `attempt_count` or `origin`.
 */
export interface RealmRecord {
  key: string;
  /** Null if the record is deleted, gone or malformed. */
  value: Buffer | null;
  /**
   * `value` as UTF-8 with invalid bytes replaced, or `""` if the record is deleted. Reading it
   * throws `no_content` if the value is gone or malformed.
   */
  text: string;
  version: number;
  hold_until: number | null;
  is_deleted: boolean;
  /** Present if the next item of `watchRecords` is another change of the same transaction. */
  has_more?: true;
  /** The signer of `event_id`, which is the put. Both are absent in the result of a write. */
  author?: Author;
  event_id?: string;
  /** Present if the put is a copy from a predecessor realm. `author` is then only the copier. */
  origin?: RecordOrigin;
  protection?: StoredPolicy;
  reservation?: StoredPolicy;
  /** How often this version has been claimed as a task, if at all. */
  attempt_count?: number;
}

/** A claimed record. `version` and `attempt_count` name the claim. */
export interface Task extends RealmRecord {
  attempt_count: number;
  /** The task is dead if this attempt does not complete it. */
  is_last_attempt: boolean;
  /** The claim's commit. A recovery can lose it, and `attempt_count` is then used again. */
  claim_commit?: number;
}

/** Records in key order. `next` is the `after` of the next page, or null on the last. */
export interface RecordPage {
  records: RealmRecord[];
  next: string | null;
}

export function createRecord(
  key: string,
  value: Buffer | null,
  version: number,
  holdUntil: number | bigint | null = null,
): RealmRecord {
  const hold_until = holdUntil === null ? null : Number(holdUntil);
  const record = {
    key,
    value,
    text: value?.toString() ?? "",
    version,
    hold_until,
    is_deleted: false,
  };
  const throwError = () => {
    const message = `version ${version} of record "${key}" is gone or malformed`;
    throw new RealmlogError("no_content", message);
  };
  return value
    ? record
    : Object.defineProperty(record, "text", { get: throwError, enumerable: false });
}

/** Parses a response. An integer of 2^53 or more, such as an endless hold, becomes a `bigint`. */
export function parseJson<T>(text: string): T {
  if (!/":\d{16}/.test(text)) return JSON.parse(text);
  return parse(text, null, (digits) =>
    /^\d+$/.test(digits) && !Number.isSafeInteger(Number(digits)) ? BigInt(digits) : Number(digits),
  ) as T;
}

/**
 * Replaces each `bigint` of a parsed response by the nearest `number`, in place. A program can then
 * serialize it and compute with it, whatever integers another signer has chosen.
 */
export function roundBigInts<T extends object>(value: T): T {
  const fields = value as Record<string, unknown>;
  for (const name in fields) {
    const field = fields[name];
    if (typeof field === "bigint") fields[name] = Number(field);
    else if (typeof field === "object" && field !== null) roundBigInts(field);
  }
  return value;
}

export function encodeContent(content: Content): Buffer {
  return typeof content === "string" ? encodeText("the content", content) : Buffer.from(content);
}

export function parseContent(content: ContentView): Buffer | null {
  if (content === null) return null;
  return "text" in content ? Buffer.from(content.text) : Buffer.from(content.base64, "base64");
}

export function parseEvent(view: EventView): RealmEvent {
  const content = parseContent(view.content);
  const text = content?.toString() ?? (view.body_status === "none" ? "" : null);
  return { ...roundBigInts(view), content, text };
}

/** Returns the protocol time that is `durationMs` from now, by the local clock. */
export function getTimeAfter(durationMs: number): number {
  return Date.now() + Math.round(durationMs);
}
