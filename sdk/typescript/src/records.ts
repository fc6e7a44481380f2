/** Record reads: proven lookups, listings and list-then-watch. */

import type { Backoff } from "./backoff.js";
import { decode, encode } from "./borsh.js";
import { convertParseErrors, InvalidResponseError, RealmlogError } from "./errors.js";
import { computeCursor, decodeVersion, encodeCommit } from "./generation.js";
import { MAX_PAGE_ITEMS } from "./pages.js";
import { verifyStateValue } from "./proofs.js";
import {
  type BodyDigest,
  computeBodyDigest,
  computeHash,
  computeRecordVersion,
  type Hold,
  MAX_ENTRIES_PER_COMMIT,
  RECORD_BODY,
  RECORD_STATE_KEY,
  RECORD_STATE_VALUE,
  RECORD_VARIANT,
  STATE_PROOF,
} from "./protocol.js";
import type { RealmSession } from "./session.js";
import { followEvents, type StreamOptions } from "./subscription.js";
import {
  type BodyStatus,
  type ContentView,
  createRecord,
  type EventView,
  parseContent,
  type RealmEvent,
  type RealmRecord,
} from "./types.js";

export interface RecordView
  extends Pick<RealmRecord, "author" | "event_id" | "origin" | "protection" | "reservation"> {
  task?: { attempt_count: number };
  key: string | null;
  hashed_key: string;
  version: number;
  hold: Hold | null;
  body_status: BodyStatus;
  value: ContentView;
  body_digest: BodyDigest;
  salt: string;
}

interface RecordResponse {
  record: RecordView | null;
  proof: string;
  former_station: string | null;
}

export interface RecordPageView {
  records: RecordView[];
  next: string | null;
  has_transactions?: boolean;
}

interface RecordChangePage {
  changes: { hashed_key: string; record: RecordView | null }[];
  is_extended?: boolean;
  next: string | null;
}

export function parseRecord(key: string, view: RecordView): RealmRecord {
  const record = createRecord(key, parseContent(view.value), view.version, view.hold?.until);
  if (view.origin) record.origin = view.origin;
  if (view.protection) record.protection = view.protection;
  if (view.reservation) record.reservation = view.reservation;
  if (view.task) record.attempt_count = view.task.attempt_count;
  return addOrigin(record, view);
}

function addOrigin(
  record: RealmRecord,
  { author, event_id }: Pick<RealmRecord, "author" | "event_id">,
): RealmRecord {
  return Object.assign(record, { author, event_id });
}

/** Checks the record's value against its digest, and returns the hash that the state holds. */
function computeValueHash(key: string, view: RecordView): string {
  const value = parseContent(view.value);
  const content = value && encode(RECORD_BODY, { key, value });
  if (content && computeBodyDigest({ salt: view.salt, content }).hash !== view.body_digest.hash) {
    throw new InvalidResponseError(`the value of record "${key}" has another digest`);
  }
  return computeHash(RECORD_STATE_VALUE, { ...view, variant: RECORD_VARIANT });
}

export async function fetchRecord(
  session: RealmSession,
  circle: string,
  key: string,
  hashedKey: string,
): Promise<RealmRecord | null> {
  const minCommit = session.minCommit ?? 0;
  const path = `/circles/${circle}/record`;
  const response = await session.fetchJson<RecordResponse>(path, { key, proof: "true" });
  const { record, former_station, head } = response;
  const keyHash = computeHash(RECORD_STATE_KEY, {
    variant: RECORD_VARIANT,
    circle,
    key: hashedKey,
  });
  const { header, certificate } = convertParseErrors(`the state proof of record "${key}"`, () => {
    const proof = decode(STATE_PROOF, Buffer.from(response.proof, "base64"));
    const version = record && decodeVersion(head.generation, record.version, head.commit_number);
    const valueHash = record && computeValueHash(key, { ...record, version: version ?? 0 });
    return { header: verifyStateValue(proof, keyHash, valueHash), certificate: proof.certificate };
  });
  if (encodeCommit(head.generation, header.number) < minCommit) {
    throw new InvalidResponseError(`proof at commit ${header.number} precedes ${minCommit}`);
  }
  await session.verifyCommit(header, certificate, former_station ?? head.station);
  session.seenVersions.observeRead(circle + key);
  return record && parseRecord(key, record);
}

/**
 * Joins pages until there are `limit` records or no more. Returns the records by hashed key in key
 * order, the cursor at the end of the commit of the first record's page, and the next token. In
 * a realm with transactions, the records reflect exactly the commit of the returned cursor.
 */
export async function fetchRecords(
  session: RealmSession,
  circle: string,
  prefix: string,
  limit = Infinity,
  after?: string | null,
) {
  const records = new Map<string, RealmRecord>();
  const addRecord = (view: RecordView) => {
    if (view.key === null) return;
    records.set(view.hashed_key, parseRecord(view.key, view));
    session.seenVersions.observeRead(circle + view.key);
  };
  const path = `/circles/${circle}/records`;
  let next = after ?? null;
  let [cursor, lastCursor] = ["", ""];
  let [isAtStart, hasTransactions] = [true, false];
  let indexingTimer: Backoff | undefined;
  do {
    const query = { prefix, after: next, limit: Math.min(limit - records.size, MAX_PAGE_ITEMS) };
    const page = await session.fetchJson<RecordPageView>(path, query);
    const isIndexing = page.records.length === 0 && page.next !== null;
    indexingTimer = isIndexing ? (indexingTimer ?? session.connection.startBackoff()) : undefined;
    if (indexingTimer?.hasTimedOut()) {
      const message = `the node is still indexing circle ${circle}, and another listing continues`;
      throw new RealmlogError("timeout", message);
    }
    session.seenVersions.observeListing(circle + prefix);
    const pageCursor = computeCursor(page.head);
    hasTransactions ||= page.has_transactions === true;
    // An empty page repeats its position. A page of records without keys has passed all keys.
    if (isAtStart) cursor = pageCursor;
    else if (hasTransactions && after) {
      // A token hides its key, so no change can be assigned to either side of it.
      const { changes } = await fetchChanges(session, circle, prefix, lastCursor, pageCursor);
      if (changes.size > 0) break;
    }
    isAtStart &&= page.records.length === 0;
    page.records.forEach(addRecord);
    [next, lastCursor] = [page.next, pageCursor];
  } while (next !== null && records.size < limit);
  if (!hasTransactions || after || lastCursor === cursor) return { records, cursor, next };

  const lastKey = next === null ? null : Buffer.from([...records.values()].at(-1)?.key ?? "");
  const { changes, through } = await fetchChanges(session, circle, prefix, cursor, lastCursor);
  for (const [hashedKey, view] of changes) {
    records.delete(hashedKey);
    if (view && (!lastKey || Buffer.from(view.key ?? "").compare(lastKey) <= 0)) addRecord(view);
  }
  const items = [...records].map((item) => ({ item, bytes: Buffer.from(item[1].key) }));
  items.sort((left, right) => left.bytes.compare(right.bytes));
  return { records: new Map(items.map(({ item }) => item)), cursor: through, next };
}

/**
 * Returns the last write of each hashed key between two cursors, and the end of that range. A
 * deletion is null, and matches every `prefix`. The node can extend the range.
 */
export async function fetchChanges(
  session: RealmSession,
  circle: string,
  prefix: string,
  after: string,
  through: string,
) {
  const changes = new Map<string, RecordView | null>();
  const path = `/circles/${circle}/record-changes`;
  const query = { prefix, after: after === through ? null : after, through };
  while (query.after !== null) {
    const page = await session.fetchJson<RecordChangePage>(path, query);
    for (const { hashed_key, record } of page.changes) changes.set(hashed_key, record);
    if (page.is_extended) query.through = computeCursor(page.head);
    query.after = page.next;
  }
  return { changes, through: query.through };
}

export async function* followRecords(
  session: RealmSession,
  circle: string,
  prefix: string,
  options?: StreamOptions,
): AsyncGenerator<RealmRecord> {
  const { records, cursor } = await fetchRecords(session, circle, prefix);
  // Later pages can already reflect events after `cursor`, and a deletion need not name its key.
  const known = new Map<string, { key: string; version: number }>();
  for (const [hashedKey, record] of records) {
    known.set(hashedKey, { key: record.key, version: record.version });
    yield record;
  }
  records.clear();
  const changes: RealmRecord[] = [];
  for await (const event of followEvents(session, circle, cursor, options)) {
    const record =
      convertEvent(event, prefix, known) ?? (await findErasedRecord(session, event, known));
    if (record) {
      session.seenVersions.observeRead(circle + record.key);
      if (changes.length > 0) changes[changes.length - 1].has_more = true;
      changes.push(record);
    }
    if (!event.transaction?.has_more) for (const change of changes.splice(0)) yield change;
  }
}

/** Returns the record whose current value `event` erases: it is immutable or its realm closed. */
async function findErasedRecord(
  session: RealmSession,
  { action, cursor, message_id }: RealmEvent,
  known: Map<string, { key: string; version: number }>,
): Promise<RealmRecord | null> {
  if (action.type !== "message.redact" || known.size === 0) return null;
  const detail = await session
    .fetchJson<{ event: EventView }>(`/events/${action.post}`)
    .catch((error) => {
      if (!["not_found", "unverified_absence", "not_circle_member"].includes(error?.code))
        throw error;
    });
  const put = detail?.event;
  if (put?.action.type !== "record.put" || put.message_id !== message_id) return null;
  const current = known.get(put.action.key);
  if (current?.version !== computeRecordVersion(put.cursor)) return null;
  // The redaction of a mutable value takes effect with the record's next write.
  if (Number(cursor.split(".")[1]) < MAX_ENTRIES_PER_COMMIT) {
    const record = await fetchRecord(session, put.circle, current.key, put.action.key);
    return record?.version === current.version && record.value === null ? record : null;
  }
  return addOrigin(createRecord(current.key, null, current.version, put.action.hold_until), put);
}

/** Returns the new version that `event` writes under `prefix`, and updates `known`. */
function convertEvent(
  event: RealmEvent,
  prefix: string,
  known: Map<string, { key: string; version: number }>,
): RealmRecord | null {
  const { action } = event;
  if (action.type !== "record.put" && action.type !== "record.delete") return null;
  const { key, version: knownVersion } = known.get(action.key) ?? { key: event.key, version: -1 };
  const version = computeRecordVersion(event.cursor);
  if (!key?.startsWith(prefix) || version <= knownVersion) return null;
  if (action.type === "record.delete") {
    known.delete(action.key);
    return addOrigin(
      { key, value: null, text: "", version, hold_until: null, is_deleted: true },
      event,
    );
  }
  known.set(action.key, { key, version });
  return addOrigin(createRecord(key, event.content, version, action.hold_until), event);
}
