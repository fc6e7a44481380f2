/** Offline checks of receipts, state proofs and station identities. See docs/merkle.md. */

import { hash } from "node:crypto";
import { InvalidResponseError } from "./errors.js";
import { verifySignature } from "./keys.js";
import {
  BATCH_ROOT,
  COMMIT_HEADER,
  type CommitHeader,
  computeHash,
  ENTRIES,
  ENTRY,
  EVIDENCE,
  type MerklePath,
  type Receipt,
  ROOT_KEY,
  ROOT_ROTATION,
  STATE_SUMMARY,
  STATION_CERTIFICATE,
  type StateProof,
  type StationIdentity,
  type StationSignature,
  ZERO_HASH,
} from "./protocol.js";

const MAX_PATH_LENGTH = 24;
const BATCH_NODE_TAG = "00";
const MAP_LEAF_TAG = "02";
const MAP_BRANCH_TAG = "03";

/** A station key that is verified from its organization's genesis. */
export interface Station {
  organization: string;
  key: string;
  isFirstKey: boolean;
}

function hashNode(preimage: string): string {
  return hash("sha256", Buffer.from(preimage, "hex"));
}

function computePathRoot(leaf: string, { directions, siblings }: MerklePath): string {
  if (siblings.length > MAX_PATH_LENGTH || directions >>> siblings.length) {
    throw new InvalidResponseError(`${siblings.length} siblings have directions ${directions}`);
  }
  let node = leaf;
  for (const [index, sibling] of siblings.entries()) {
    const children = (directions >>> index) & 1 ? sibling + node : node + sibling;
    node = hashNode(BATCH_NODE_TAG + children);
  }
  return node;
}

function getBit(key: string, bitIndex: number): number {
  return (Number.parseInt(key[bitIndex >> 2], 16) >> (3 - (bitIndex % 4))) & 1;
}

/** Returns the root under which `key` has `value` (null: is absent), if the proof gives one. */
function computeMapRoot(proof: StateProof, key: string, value: string | null): string | null {
  const { other_leaf, steps } = proof.map_proof;
  if (other_leaf && (value !== null || other_leaf.key === key)) return null;
  const leaf = value === null ? other_leaf : { key, value };
  if (!leaf) return steps.length > 0 ? null : ZERO_HASH;
  let node = hashNode(MAP_LEAF_TAG + leaf.key + leaf.value);
  let previousIndex = 256;
  for (const { bit_index, sibling } of steps) {
    const bit = getBit(key, bit_index);
    if (bit_index >= previousIndex || getBit(leaf.key, bit_index) !== bit) return null;
    const children = bit ? sibling + node : node + sibling;
    node = hashNode(MAP_BRANCH_TAG + bit_index.toString(16).padStart(2, "0") + children);
    previousIndex = bit_index;
  }
  return node;
}

/** Follows the root rotations from the genesis to the station certificate `certificateId`. */
export function verifyStationIdentity(identity: StationIdentity, certificateId: string): Station {
  const { genesis, rotations, certificate } = identity;
  const organization = computeHash(EVIDENCE, { genesis });
  let root = genesis;
  let rootId = organization;
  for (const rotation of rotations) {
    const { predecessor, root_key } = rotation.content;
    if (predecessor !== rootId || computeHash(ROOT_KEY, root_key) !== root.next_root_key_hash) {
      throw new InvalidResponseError(`key ${root_key} does not follow root ${rootId}`);
    }
    verifySignature(root_key, ROOT_ROTATION, rotation);
    root = rotation.content;
    rootId = computeHash(EVIDENCE, { root_rotation: rotation });
  }
  if (
    computeHash(EVIDENCE, { station_certificate: certificate }) !== certificateId ||
    certificate.content.root !== rootId ||
    certificate.content.key_epoch.root_generation !== rotations.length
  ) {
    throw new InvalidResponseError(`root ${rootId} did not issue certificate ${certificateId}`);
  }
  verifySignature(root.root_key, STATION_CERTIFICATE, certificate);
  const { station_key: key, key_epoch } = certificate.content;
  return { organization, key, isFirstKey: rotations.length === 0 && key_epoch.counter === 0 };
}

export function verifyCommitSignature(
  header: CommitHeader,
  { batch }: StationSignature,
  station: Station,
): void {
  const root = computePathRoot(computeHash(COMMIT_HEADER, header), batch.path);
  verifySignature(station.key, BATCH_ROOT, { content: root, signature: batch.signature });
}

/** Checks that the receipt's commit holds `eventId`. The caller verifies the certificate. */
export function verifyInclusion(receipt: Receipt, eventId: string): void {
  const { entry_index, attestation_hash, handoff_hash } = receipt;
  const entryHash = computeHash(ENTRY, { entry_index, event_id: eventId, attestation_hash });
  const root = computePathRoot(entryHash, receipt.entry_path);
  if (computeHash(ENTRIES, { handoff_hash, root }) !== receipt.header.entries_hash) {
    throw new InvalidResponseError(`the receipt does not prove event ${eventId}`);
  }
}

/** Checks that the state maps `keyHash` to `valueHash`. Returns the header to be certified. */
export function verifyStateValue(
  proof: StateProof,
  keyHash: string,
  valueHash: string | null,
): CommitHeader {
  const { summary, previous_hash } = proof;
  if (computeMapRoot(proof, keyHash, valueHash) !== summary.map_root) {
    throw new InvalidResponseError(`the state proof does not prove the value of key ${keyHash}`);
  }
  return { ...summary, previous_hash, state_digest: computeHash(STATE_SUMMARY, summary) };
}
