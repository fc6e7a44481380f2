/** The objects and hash domains of format 1 that a client signs or verifies. */

import { hash } from "node:crypto";
import {
  BOOL,
  BYTES,
  type Codec,
  defineEnum,
  defineHex,
  defineNames,
  defineNamesOrValue,
  defineOption,
  defineStruct,
  defineTaggedEnum,
  defineVector,
  encode,
  STRING,
  U8,
  U16,
  U32,
  U64,
  type Value,
  WIDE_U64,
} from "./borsh.js";

const FORMAT_VERSION = 1;
export const RULES_VERSION = 1;
export const MAX_BODY_BYTES = 1024 * 1024;
export const MAX_ENTRIES_PER_COMMIT = 4096;
export const ZERO_HASH = "00".repeat(32);

/** A codec and the tag that separates its hashes from all others. */
export interface Domain<T> extends Codec<T> {
  tag: number;
}

function defineDomain<T>(tag: number, codec: Codec<T>): Domain<T> {
  return { ...codec, tag };
}

/** Returns the domain-separated SHA-256 hash of `value`. */
export function computeHash<T>(domain: Domain<T>, value: NoInfer<T>): string {
  const write: Codec<T>["write"] = (cursor) => {
    U8.write(cursor, domain.tag);
    U8.write(cursor, FORMAT_VERSION);
    domain.write(cursor, value);
  };
  return hash("sha256", encode({ write, read: domain.read }, value));
}

const HASH = defineHex(32);
const OPTIONAL_HASH = defineOption(HASH);
const SIGNATURE = defineHex(64);
const SALT = defineHex(16);
const OPTIONAL_TIME = defineOption(WIDE_U64);

export function defineSigned<T>(content: Codec<T>) {
  return defineStruct({ content, signature: SIGNATURE });
}

function defineSelection<T>(item: Codec<T>) {
  return defineNamesOrValue(["any"], defineVector(item));
}

const IDENTITY = defineStruct({ organization: HASH, person: HASH });
const BASIS = defineStruct({ commit_number: U64, state_digest: HASH });
const MERKLE_PATH = defineStruct({ directions: U32, siblings: defineVector(HASH) });
const STATION_SIGNATURE = defineStruct({
  station_certificate: HASH,
  batch: defineStruct({ signature: SIGNATURE, path: MERKLE_PATH }),
});

const ROLE = defineNames("reader", "writer", "admin", "owner");
const EXPECTED = defineNamesOrValue(["any", "absent"], U64);
const MEMBERSHIP = defineStruct({ member: IDENTITY, role: ROLE });
const MESSAGE_REFERENCE = defineStruct({ author: IDENTITY, post: HASH });
const PREDECESSOR = defineStruct({ realm: HASH, commit_number: WIDE_U64, state_digest: HASH });
const ACTION_VARIANTS = {
  "realm.create": defineStruct({
    station: HASH,
    owner: IDENTITY,
    rules_version: U32,
    predecessor: defineOption(PREDECESSOR),
  }),
  "realm.close": defineStruct({}),
  "realm.upgrade": defineStruct({ rules_version: U32 }),
  "realm.transfer": defineStruct({ station: HASH, tenure: U32, acceptance: STATION_SIGNATURE }),
  "member.add": MEMBERSHIP,
  "member.set_role": MEMBERSHIP,
  "member.remove": defineStruct({ member: IDENTITY }),
  "member.leave": defineStruct({}),
  "organization.remove": defineStruct({ organization: HASH }),
  "circle.create": defineStruct({}),
  "message.post": defineStruct({}),
  "message.edit": MESSAGE_REFERENCE,
  "message.redact": MESSAGE_REFERENCE,
  "record.put": defineStruct({
    key: HASH,
    expected: EXPECTED,
    hold_until: OPTIONAL_TIME,
    override_hold: BOOL,
  }),
  "record.delete": defineStruct({ key: HASH, expected: EXPECTED, override_hold: BOOL }),
};
const WRITE_POLICY = defineStruct({
  writers: defineSelection(defineStruct({ organization: HASH, person: OPTIONAL_HASH })),
  excludes_agents: BOOL,
  is_immutable: BOOL,
});
export type PolicyFields = Value<typeof WRITE_POLICY>;
const TASK_FIELDS = { key: HASH, expected: EXPECTED, attempt: U32 };
export const ACTION = defineTaggedEnum({
  ...ACTION_VARIANTS,
  "record.check": defineStruct({ key: HASH, expected: EXPECTED }),
  "record.protect": defineStruct({ key: HASH, policy: WRITE_POLICY }),
  "record.reserve": defineStruct({ key: HASH, policy: defineOption(WRITE_POLICY) }),
  "circle.set_max_hold": defineStruct({ max_hold_ms: WIDE_U64 }),
  "task.claim": defineStruct({ ...TASK_FIELDS, hold_until: WIDE_U64, is_last_attempt: BOOL }),
  "task.extend": defineStruct({ ...TASK_FIELDS, hold_until: WIDE_U64 }),
  "task.release": defineStruct({ ...TASK_FIELDS, available_at: WIDE_U64 }),
});
const BODY = defineDomain(0x21, defineStruct({ salt: SALT, content: BYTES }));
const BODY_DIGEST = defineStruct({ hash: HASH, length: U32 });
export const RECORD_BODY = defineStruct({ key: STRING, value: BYTES });
export const RECORD_KEY = defineDomain(0x23, defineStruct({ secret: HASH, key: STRING }));
export const CIRCLE_DESCRIPTOR = defineStruct({ secret: HASH, name: STRING });
const FIELDS_BEFORE_LINK = {
  realm: HASH,
  circle: HASH,
  evidence_id: HASH,
  basis: BASIS,
  nonce: defineHex(8),
  not_after: OPTIONAL_TIME,
};
const FIELDS_AFTER_LINK = { action: ACTION, body: defineOption(BODY_DIGEST) };
export const EVENT = defineDomain(
  0x20,
  defineStruct({ ...FIELDS_BEFORE_LINK, ...FIELDS_AFTER_LINK }),
);
const IDEMPOTENCY = defineStruct({ key: HASH, fingerprint: HASH });
const TRANSACTION = defineDomain(
  0x2d,
  defineStruct({ idempotency: defineOption(IDEMPOTENCY), events: defineVector(EVENT) }),
);
const LINK_TAG = 0x80;
const TRANSACTION_LINK = defineStruct({
  id: HASH,
  index: U16,
  count: U16,
  idempotency: defineOption(IDEMPOTENCY),
});
/** An event that is an operation of a transaction. */
export const OPERATION = defineDomain(
  0x20,
  defineStruct({
    ...FIELDS_BEFORE_LINK,
    tag: U8,
    transaction: TRANSACTION_LINK,
    ...FIELDS_AFTER_LINK,
  }),
);
export const OPERATION_SUBMISSION = defineStruct({
  event: defineSigned(OPERATION),
  body: defineOption(BODY),
});
export const SUBMISSION = defineStruct({ event: defineSigned(EVENT), body: defineOption(BODY) });

export const ENTRY = defineDomain(
  0x27,
  defineStruct({ entry_index: U32, event_id: HASH, attestation_hash: HASH }),
);
export const ENTRIES = defineDomain(
  0x28,
  defineStruct({ handoff_hash: OPTIONAL_HASH, root: HASH }),
);
export const BATCH_ROOT = defineDomain(0x25, HASH);
export const COMMIT_HEADER = defineDomain(
  0x29,
  defineStruct({
    realm: HASH,
    number: U64,
    previous_hash: HASH,
    timestamp: U64,
    entries_hash: HASH,
    state_digest: HASH,
  }),
);
export const RECEIPT = defineStruct({
  header: COMMIT_HEADER,
  entry_index: U32,
  attestation_hash: HASH,
  entry_path: MERKLE_PATH,
  handoff_hash: OPTIONAL_HASH,
  certificate: STATION_SIGNATURE,
});
const REJECTION = defineStruct({ code: U8, message: STRING });
export const OUTCOMES = defineVector(
  defineTaggedEnum({
    committed: RECEIPT,
    refused: REJECTION,
    expired: REJECTION,
    unknown: REJECTION,
  }),
);

export const STATE_SUMMARY = defineDomain(
  0x32,
  defineStruct({
    realm: HASH,
    number: U64,
    history_root: HASH,
    timestamp: U64,
    entries_hash: HASH,
    map_root: HASH,
  }),
);
const MAP_PROOF = defineStruct({
  other_leaf: defineOption(defineStruct({ key: HASH, value: HASH })),
  steps: defineVector(defineStruct({ bit_index: U8, sibling: HASH })),
});
export const STATE_PROOF = defineStruct({
  summary: STATE_SUMMARY,
  previous_hash: HASH,
  certificate: STATION_SIGNATURE,
  map_proof: MAP_PROOF,
});
const HOLD = defineStruct({
  holder: defineStruct({ identity: IDENTITY, agent: HASH }),
  until: WIDE_U64,
});
/** The `variant` of a record's state key and value. */
export const RECORD_VARIANT = 4;
export const RECORD_STATE_KEY = defineDomain(
  0x30,
  defineStruct({ variant: U8, circle: HASH, key: HASH }),
);
export const RECORD_STATE_VALUE = defineDomain(
  0x31,
  defineStruct({ variant: U8, version: U64, body_digest: BODY_DIGEST, hold: defineOption(HOLD) }),
);
export const GRANT_STATE_KEY = defineDomain(0x30, defineStruct({ variant: U8, grant: HASH }));
export const GRANT_STATE_VALUE = defineDomain(0x31, defineStruct({ variant: U8 }));

const PERMISSION = defineNames<Permission>(
  ...(Object.keys(ACTION_VARIANTS) as Permission[]),
  "read",
);
function defineIdempotencyHash<T>(content: Codec<T>) {
  return defineDomain(0x2f, defineStruct({ secret: HASH, tag: U8, scope: HASH, content }));
}
const OPERATION_DESCRIPTION = defineStruct({
  permission: PERMISSION,
  circle: HASH,
  key: STRING,
  content: BYTES,
  expected: EXPECTED,
  hold_ms: defineOption(U64),
  override_hold: BOOL,
});
/** The preimages of a key (tag 0, in its realm) and of a function's fingerprint (2, for its key). */
export const IDEMPOTENT_BYTES = defineIdempotencyHash(BYTES);
/** The preimage of the fingerprint of operations (tag 1, for their key). */
export const IDEMPOTENT_OPERATIONS = defineIdempotencyHash(defineVector(OPERATION_DESCRIPTION));
const SCOPE = defineStruct({
  realms: defineSelection(HASH),
  circles: defineSelection(defineStruct({ circle: HASH, include_descendants: BOOL })),
  actions: defineSelection(PERMISSION),
});
const GRANT_KIND = defineNames("administrator", "person", "agent");
export const GRANT = defineDomain(
  0x15,
  defineStruct({
    organization: HASH,
    kind: GRANT_KIND,
    parent: OPTIONAL_HASH,
    subject_key: HASH,
    person: HASH,
    agent: HASH,
    enrolling_key: OPTIONAL_HASH,
    identity_nonce: SALT,
    name_hash: HASH,
    scope: SCOPE,
    expires_at: OPTIONAL_TIME,
    delegation_depth: U8,
    nonce: SALT,
  }),
);
export const AGENT = defineDomain(
  0x17,
  defineStruct({ person: HASH, agent: HASH, identity_nonce: SALT }),
);
export const NAME = defineDomain(0x18, defineStruct({ salt: SALT, text: STRING }));
const CONTROL_ACTION = defineEnum({ grant: defineSigned(GRANT), revoke: HASH, revoke_only: HASH });
export const CONTROL_EVENT = defineDomain(
  0x1a,
  defineStruct({ organization: HASH, signer: OPTIONAL_HASH, basis: BASIS, action: CONTROL_ACTION }),
);
export const READ_TOKEN = defineDomain(
  0x40,
  defineStruct({ evidence_id: HASH, audience: HASH, expires_at: U64 }),
);
export const DISPLAY_NAME = defineDomain(0x4a, defineStruct({ realm: HASH, text: STRING }));
export const PERSON_LABEL = defineDomain(0x49, defineStruct({ person: IDENTITY, text: STRING }));
export const REALM_ACCEPTANCE = defineDomain(0x48, defineStruct({ realm: HASH }));

const GENESIS = defineStruct({ root_key: HASH, next_root_key_hash: HASH });
export const ROOT_KEY = defineDomain(0x11, HASH);
export const ROOT_ROTATION = defineDomain(
  0x12,
  defineStruct({ predecessor: HASH, root_key: HASH, next_root_key_hash: HASH }),
);
export const STATION_CERTIFICATE = defineDomain(
  0x13,
  defineStruct({
    root: HASH,
    station_key: HASH,
    key_epoch: defineStruct({ root_generation: U32, counter: U32 }),
    revocation_count: U64,
    revocation_hash: HASH,
  }),
);
export const EVIDENCE = defineDomain(
  0x10,
  defineEnum({
    genesis: GENESIS,
    root_rotation: defineSigned(ROOT_ROTATION),
    station_certificate: defineSigned(STATION_CERTIFICATE),
    grant: defineStruct({ issuer: HASH, grant: defineSigned(GRANT), proof: STATE_PROOF }),
    revocation: defineStruct({ organization: HASH, count: U64, previous: HASH, grant: HASH }),
  }),
);
export const BUNDLE = defineVector(EVIDENCE);

/** A person, as realms name their members. */
export type Identity = Value<typeof IDENTITY>;
/** What an event does. See docs/protocol.md. */
export type Action = Value<typeof ACTION>;
export type Permission = keyof typeof ACTION_VARIANTS | "read";
export type Idempotency = Value<typeof IDEMPOTENCY>;
export type OperationDescription = Value<typeof OPERATION_DESCRIPTION>;
export type Role = Value<typeof ROLE>;
export type ExpectedVersion = Value<typeof EXPECTED>;
export type Basis = Value<typeof BASIS>;
export type Hold = Value<typeof HOLD>;
export type BodyDigest = Value<typeof BODY_DIGEST>;
export type MerklePath = Value<typeof MERKLE_PATH>;
export type StationSignature = Value<typeof STATION_SIGNATURE>;
export type CommitHeader = Value<typeof COMMIT_HEADER>;
export type Receipt = Value<typeof RECEIPT>;
export type StateProof = Value<typeof STATE_PROOF>;
export type Grant = Value<typeof GRANT>;
export type SaltedName = Value<typeof NAME>;
export type ControlAction = Value<typeof CONTROL_ACTION>;
export interface Signed<T> {
  content: T;
  signature: string;
}
export interface StationIdentity {
  genesis: Value<typeof GENESIS>;
  rotations: Signed<Value<typeof ROOT_ROTATION>>[];
  certificate: Signed<Value<typeof STATION_CERTIFICATE>>;
}

/** Makes `events` the operations of one transaction. */
export function linkTransaction(
  events: Value<typeof EVENT>[],
  idempotency: Idempotency | null,
): Value<typeof OPERATION>[] {
  const id = computeHash(TRANSACTION, { idempotency, events });
  return events.map((event, index) => ({
    ...event,
    tag: LINK_TAG,
    transaction: { id, index, count: events.length, idempotency: index === 0 ? idempotency : null },
  }));
}

export function computeBodyDigest(body: Value<typeof BODY>): BodyDigest {
  return { hash: computeHash(BODY, body), length: body.content.length };
}

/** Returns the version that a `record.put` at `cursor` gives its record. */
export function computeRecordVersion(cursor: string): number {
  const [commitNumber, entryIndex] = cursor.split(".").map(Number);
  return commitNumber * MAX_ENTRIES_PER_COMMIT + entryIndex;
}
