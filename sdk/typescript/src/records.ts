/** Record reads: proven lookups, listings and list-then-watch. */

import { decode, encode } from "./borsh.js";
import type { Query } from "./connection.js";
import { convertParseErrors, InvalidResponseError, RealmlogError } from "./errors.js";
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
import { followEvents } from "./subscription.js";
import {
  type BodyStatus,
  type ContentView,
  createRecord,
  type EventView,
  parseContent,
  parseEvent,
  type RealmEvent,
  type RealmRecord,
} from "./types.js";

interface RecordView {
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

interface RecordPage {
  records: RecordView[];
  next: string | null;
}

function parseRecord(key: string, view: RecordView): RealmRecord {
  return createRecord(key, parseContent(view.value), view.version, view.hold?.until);
}

/** Repeats a read until the node has the body of each record or event in the response. */
async function fetchWithBodies<T>(
  session: RealmSession,
  path: string,
  query: Query,
  listViews: (response: T) => ({ body_status: BodyStatus } | null)[],
) {
  const backoff = session.connection.startBackoff();
  for (;;) {
    const response = await session.fetchJson<T>(path, query);
    if (!listViews(response).some((view) => view?.body_status === "unavailable")) return response;
    const message = `the node has not received a body for ${path}`;
    await backoff.waitOrThrow(new RealmlogError("replica_behind", message, true));
  }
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
  const response = await fetchWithBodies(
    session,
    `/circles/${circle}/record`,
    { key, proof: "true" },
    (body: RecordResponse) => [body.record],
  );
  const { record, former_station, head } = response;
  const keyHash = computeHash(RECORD_STATE_KEY, {
    variant: RECORD_VARIANT,
    circle,
    key: hashedKey,
  });
  const { header, certificate } = convertParseErrors(`the state proof of record "${key}"`, () => {
    const proof = decode(STATE_PROOF, Buffer.from(response.proof, "base64"));
    const valueHash = record && computeValueHash(key, record);
    return { header: verifyStateValue(proof, keyHash, valueHash), certificate: proof.certificate };
  });
  if (header.number < minCommit) {
    throw new InvalidResponseError(`proof at commit ${header.number} precedes ${minCommit}`);
  }
  await session.verifyCommit(header, certificate, former_station ?? head.station);
  return record && parseRecord(key, record);
}

/** Returns the records by hashed key, and the cursor at the end of the first page's commit. */
export async function fetchRecords(session: RealmSession, circle: string, prefix: string) {
  const records = new Map<string, RealmRecord>();
  const path = `/circles/${circle}/records`;
  const query: Query = { prefix };
  let cursor: string | undefined;
  do {
    const page = await fetchWithBodies(session, path, query, (body: RecordPage) => body.records);
    cursor ??= `${page.head.commit_number}.${MAX_ENTRIES_PER_COMMIT - 1}`;
    for (const view of page.records) {
      if (view.key !== null) records.set(view.hashed_key, parseRecord(view.key, view));
    }
    query.after = page.next;
  } while (query.after);
  return { records, cursor };
}

async function waitForBody(session: RealmSession, event: RealmEvent): Promise<RealmEvent> {
  if (event.body_status !== "unavailable") return event;
  const path = `/events/${event.event_id}`;
  const listViews = (body: { event: EventView }) => [body.event];
  return parseEvent((await fetchWithBodies(session, path, {}, listViews)).event);
}

export async function* followRecords(
  session: RealmSession,
  circle: string,
  prefix: string,
  signal?: AbortSignal,
): AsyncGenerator<RealmRecord> {
  const { records, cursor } = await fetchRecords(session, circle, prefix);
  // Later pages can already reflect events after `cursor`, and a deletion need not name its key.
  const known = new Map<string, { key: string; version: number }>();
  for (const [hashedKey, record] of records) {
    known.set(hashedKey, { key: record.key, version: record.version });
    yield record;
  }
  records.clear();
  for await (const received of followEvents(session, circle, cursor, signal)) {
    const { action } = received;
    if (action.type !== "record.put" && action.type !== "record.delete") continue;
    const event = action.type === "record.put" ? await waitForBody(session, received) : received;
    const { key, version: knownVersion } = known.get(action.key) ?? { key: event.key, version: -1 };
    const version = computeRecordVersion(event.cursor);
    if (!key?.startsWith(prefix) || version <= knownVersion) continue;
    if (action.type === "record.delete") {
      known.delete(action.key);
      yield { ...createRecord(key, null, version), is_deleted: true };
    } else {
      known.set(action.key, { key, version });
      yield createRecord(key, event.content, version, action.hold_until);
    }
  }
}
