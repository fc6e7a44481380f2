"""The verifier reproduces the golden vectors and the examples of docs/merkle.md."""

import json
from dataclasses import asdict
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from realmlog_verifier import commitments, merkle, objects
from realmlog_verifier.borsh import U32, DecodeError, decode_value, encode_struct, encode_value
from realmlog_verifier.evidence import Evidence
from realmlog_verifier.hashing import Domain, compute_hash
from realmlog_verifier.history import judge_run
from realmlog_verifier.realm import Realm
from realmlog_verifier.signatures import verify_cofactored

VECTORS = json.loads((Path(__file__).parents[2] / "vectors/format-1.json").read_bytes())
HISTORY, CLIENT = VECTORS["history"], VECTORS["client_objects"]
SUCCESSIONS = json.loads((Path(__file__).parents[2] / "vectors/successions.json").read_bytes())
TRANSACTIONS = json.loads((Path(__file__).parents[2] / "vectors/transactions.json").read_bytes())
RECORDS = json.loads((Path(__file__).parents[2] / "vectors/records.json").read_bytes())
REALM_ID = bytes.fromhex(HISTORY["realm"])
RUN_BYTES = bytes.fromhex(HISTORY["certified_run_bytes"])
EVIDENCE = Evidence(
    bytes.fromhex(item["bytes"])
    for history in (HISTORY, SUCCESSIONS, TRANSACTIONS, RECORDS)
    for item in history["evidence"]
)
for_each_history = pytest.mark.parametrize(
    "history",
    [HISTORY, SUCCESSIONS, TRANSACTIONS, RECORDS],
    ids=["actions", "successions", "transactions", "records"],
)


def prefix_length(data):
    return encode_value(U32, len(data)) + data


def test_merkle_examples():
    leaves = [bytes([0x11 * index]) * 32 for index in range(1, 8)]
    assert merkle.compute_batch_root(leaves[:3]).hex().startswith("25d369b824aecd7a")
    assert merkle.compute_mountain_root(leaves).hex().startswith("7792a720ca10493f")
    entries = [(key, b"\xff" * 32) for key in leaves[:3]]
    assert merkle.compute_map_root(entries).hex().startswith("6b34f246b6921e19")


def test_evidence_ids():
    for item in HISTORY["evidence"]:
        decoded = decode_value(objects.EvidenceObject, bytes.fromhex(item["bytes"]))
        encoded = encode_value(objects.EvidenceObject, decoded)
        assert compute_hash(Domain.EVIDENCE, encoded).hex() == item["id"]


@for_each_history
def test_history_applies_with_the_recorded_headers(history):
    realm = Realm(bytes.fromhex(history["realm"]), EVIDENCE)
    assert judge_run(realm, bytes.fromhex(history["certified_run_bytes"]))["code"] is None
    for commit, expected in zip(realm.commits, history["commits"], strict=True):
        for name, value in asdict(commit.header).items():
            assert (value.hex() if isinstance(value, bytes) else value) == expected["header"][name]
        assert compute_hash(Domain.COMMIT, commit.header).hex() == expected["hash"]


def test_changed_byte_applies_nothing():
    for offset in range(0, len(RUN_BYTES), 53):
        changed = bytearray(RUN_BYTES)
        changed[offset] ^= 1
        assert judge_run(Realm(REALM_ID, EVIDENCE), bytes(changed))["state_digest"] is None


def test_missing_evidence_gives_no_verdict():
    assert judge_run(Realm(REALM_ID, Evidence([])), RUN_BYTES)["code"] == "unknown_evidence"


@pytest.mark.parametrize("data", [RUN_BYTES[:-1], RUN_BYTES + b"\0"], ids=["short", "long"])
def test_wrong_length_is_a_decode_error(data):
    with pytest.raises(DecodeError):
        decode_value(objects.CertifiedRun, data)


@pytest.mark.parametrize(
    ("domain", "schema", "vectors"),
    [
        (
            Domain.EVENT,
            objects.Event,
            HISTORY["events"] + TRANSACTIONS["events"] + RECORDS["events"],
        ),
        (Domain.GRANT, objects.Grant, [CLIENT["grant"]]),
        (Domain.CONTROL_EVENT, None, CLIENT["control_events"]),
        (Domain.READ_TOKEN, None, [CLIENT["read_token"]]),
    ],
)
def test_signed_objects(domain, schema, vectors):
    for vector in vectors:
        signed = bytes.fromhex(vector["signed_bytes"])
        content, signature = signed[:-64], signed[-64:]
        if schema:
            assert encode_struct(decode_value(schema, content)) == content
        message = compute_hash(domain, content)
        assert message.hex() == vector["hash"]
        key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(vector["signer_seed"]))
        assert verify_cofactored(key.public_key().public_bytes_raw(), message, signature)


def test_client_hashes():
    body, name, record = CLIENT["body"], CLIENT["name"], CLIENT["record_key"]
    for domain, salt, content, expected in [
        (Domain.BODY, body["salt"], bytes.fromhex(body["content"]), body["digest"]["hash"]),
        (Domain.NAME, name["salt"], name["name"].encode(), name["hash"]),
        (Domain.RECORD_KEY, record["secret"], record["key"].encode(), record["hash"]),
    ]:
        assert compute_hash(domain, bytes.fromhex(salt), prefix_length(content)).hex() == expected
    message = CLIENT["message"]
    author, post = message["reference"]["author"], message["reference"]["post"]
    parts = (message["realm"], message["circle"], author["organization"], author["person"], post)
    assert compute_hash(Domain.MESSAGE, *map(bytes.fromhex, parts)).hex() == message["id"]


@for_each_history
def test_receipt(history):
    receipt = decode_value(objects.Receipt, bytes.fromhex(history["receipt"]["bytes"]))
    assert commitments.verify_receipt_path(receipt, bytes.fromhex(history["receipt"]["event_id"]))
    assert not commitments.verify_receipt_path(receipt, REALM_ID)
    commit_hash = compute_hash(Domain.COMMIT, receipt.header)
    assert EVIDENCE.verify_station_signature(receipt.certificate, commit_hash)


@for_each_history
def test_state_proofs(history):
    for vector in history["state_proofs"]:
        proof = decode_value(objects.StateProof, bytes.fromhex(vector["bytes"]))
        key = bytes.fromhex(vector["key_bytes"])
        value = vector["value_bytes"] and bytes.fromhex(vector["value_bytes"])
        assert commitments.verify_map_proof(proof, key, value)
        assert not commitments.verify_map_proof(proof, key, None if value else b"\x04")
        commit_hash = commitments.compute_proof_commit_hash(proof)
        assert commit_hash.hex() == history["commits"][proof.summary.number]["hash"]
        assert EVIDENCE.verify_station_signature(proof.certificate, commit_hash)
