/** The encoding, hashes, signatures and proofs against the golden vectors. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { decode, defineHex, encode } from "../dist/borsh.js";
import { ERROR_CODES } from "../dist/error-codes.js";
import { isValidSignature, SigningKey } from "../dist/keys.js";
import * as proofs from "../dist/proofs.js";
import * as protocol from "../dist/protocol.js";
import { ApiError, RealmlogError } from "../src/errors.js";
import { canStillCommit, type Submission } from "../src/submission.js";

const vectorsUrl = new URL("../../../vectors/format-1.json", import.meta.url);
const {
  client_objects: objects,
  history,
  error_codes,
} = JSON.parse(readFileSync(vectorsUrl, "utf8"));
const evidence = new Map();
for (const { id, bytes } of history.evidence) {
  evidence.set(id, decode(protocol.EVIDENCE, Buffer.from(bytes, "hex")));
}

function buildIdentity(certificateId: string): protocol.StationIdentity {
  const certificate = evidence.get(certificateId).station_certificate;
  const rotations = [];
  let root = evidence.get(certificate.content.root);
  while (root.root_rotation) {
    rotations.unshift(root.root_rotation);
    root = evidence.get(root.root_rotation.content.predecessor);
  }
  return { genesis: root.genesis, rotations, certificate };
}

function verifyCertificate(header: protocol.CommitHeader, certificate: protocol.StationSignature) {
  const id = certificate.station_certificate;
  const station = proofs.verifyStationIdentity(buildIdentity(id), id);
  proofs.verifyCommitSignature(header, certificate, station);
}

function assertEveryByteIsVerified(hexadecimal: string, verifyBytes: (data: Buffer) => void) {
  const data = Buffer.from(hexadecimal, "hex");
  verifyBytes(data);
  for (const index of data.keys()) {
    const corrupted = Buffer.from(data);
    corrupted[index] ^= 1;
    assert.throws(() => verifyBytes(corrupted), `byte ${index} is not verified`);
  }
  assert.throws(() => verifyBytes(data.subarray(0, -1)), RangeError);
  assert.throws(() => verifyBytes(Buffer.concat([data, Buffer.alloc(1)])), RangeError);
}

test("the actions of rules version 2 match the vectors", () => {
  const { events } = JSON.parse(readFileSync(new URL("records.json", vectorsUrl), "utf8"));
  for (const { fields, signed_bytes } of events) {
    const encoded = encode(protocol.ACTION, fields.action);
    assert.deepEqual(decode(protocol.ACTION, encoded), fields.action);
    assert.ok(signed_bytes.includes(encoded.toString("hex")));
  }
});

test("signed objects match the vectors", () => {
  for (const [domain, vectors] of [
    [protocol.EVENT, history.events],
    [protocol.CONTROL_EVENT, objects.control_events],
    [protocol.GRANT, [objects.grant]],
    [protocol.READ_TOKEN, [objects.read_token]],
  ]) {
    for (const { fields, signer_seed, hash, signed_bytes } of vectors) {
      const signed = new SigningKey(signer_seed).signObject(domain, fields);
      assert.equal(signed.hash, hash);
      assert.equal(encode(protocol.defineSigned(domain), signed).toString("hex"), signed_bytes);
      assert.deepEqual(decode(domain, encode(domain, fields)), fields);
    }
  }
});

test("hashes and error codes match the vectors", () => {
  const { body, name, record_key } = objects;
  const content = Buffer.from(body.content, "hex");
  assert.deepEqual(protocol.computeBodyDigest({ ...body, content }), body.digest);
  assert.equal(protocol.computeHash(protocol.NAME, { ...name, text: name.name }), name.hash);
  assert.equal(protocol.computeHash(protocol.RECORD_KEY, record_key), record_key.hash);
  for (const [id, item] of evidence) {
    assert.equal(protocol.computeHash(protocol.EVIDENCE, item), id);
  }
  const numbers = Object.entries(ERROR_CODES).map(([number, code]) => [code, Number(number)]);
  assert.deepEqual(Object.fromEntries(numbers), error_codes);
});

test("a refusal is final only if it is permanent", () => {
  const { permanence } = JSON.parse(readFileSync(new URL("refusals.json", vectorsUrl), "utf8"));
  for (const expected of [7, "absent", "any"]) {
    const submission = { action: { type: "record.put", expected }, wasUnknown: true } as Submission;
    const isFinal = (error: RealmlogError) =>
      !canStillCommit(submission, { type: "refused", error });
    for (const code of Object.keys(error_codes)) {
      const isPermanent =
        permanence[code] === "always" ||
        (permanence[code] === "with_exact_version" && expected === 7);
      assert.equal(isFinal(new RealmlogError(code, "")), isPermanent, code);
      const problem = JSON.stringify({ code, detail: "", retryable: false, status: 400 });
      assert.equal(isFinal(new ApiError(problem)), false, code);
    }
  }
});

test("every byte of a receipt is verified", () => {
  const successions = JSON.parse(readFileSync(new URL("successions.json", vectorsUrl), "utf8"));
  for (const { bytes, event_id } of [history.receipt, successions.receipt]) {
    assertEveryByteIsVerified(bytes, (data) => {
      const receipt = decode(protocol.RECEIPT, data);
      proofs.verifyInclusion(receipt, event_id);
      verifyCertificate(receipt.header, receipt.certificate);
    });
  }
});

test("every byte of a state proof is verified", () => {
  const hashBytes = ({ tag }: { tag: number }, bytes: string) =>
    protocol.computeHash({ tag, ...defineHex(bytes.length / 2) }, bytes);
  for (const { bytes, key_bytes, value_bytes } of history.state_proofs) {
    const verifyBytes = (data: Buffer, value = value_bytes) => {
      const proof = decode(protocol.STATE_PROOF, data);
      const keyHash = hashBytes(protocol.RECORD_STATE_KEY, key_bytes);
      const valueHash = value && hashBytes(protocol.RECORD_STATE_VALUE, value);
      verifyCertificate(proofs.verifyStateValue(proof, keyHash, valueHash), proof.certificate);
    };
    assertEveryByteIsVerified(bytes, verifyBytes);
    assert.throws(() => verifyBytes(Buffer.from(bytes, "hex"), value_bytes ? null : "00"), {
      code: "invalid_response",
    });
  }
});

test("a station identity needs its own genesis", () => {
  const ids = [...evidence.keys()].filter((id) => evidence.get(id).station_certificate);
  assert(ids.some((id) => buildIdentity(id).rotations.length > 0));
  for (const id of ids) {
    const identity = buildIdentity(id);
    const station = proofs.verifyStationIdentity(identity, id);
    assert.deepEqual(evidence.get(station.organization).genesis, identity.genesis);
    const genesis = { ...identity.genesis, next_root_key_hash: protocol.ZERO_HASH };
    assert.throws(() => proofs.verifyStationIdentity({ ...identity, genesis }, id), {
      code: "invalid_response",
    });
  }
});

test("signatures follow ZIP 215", () => {
  const cases = JSON.parse(readFileSync(new URL("signatures.json", vectorsUrl), "utf8"));
  for (const { name, key, message, signature, is_valid } of cases) {
    assert.equal(isValidSignature(key, message, signature), is_valid, name);
  }
});
