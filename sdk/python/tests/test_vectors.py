"""The encoding, hashes, signatures and proofs against the golden vectors."""

import json
from pathlib import Path

import pytest
from nacl.signing import SigningKey

from realmlog import InvalidResponseError, proofs, protocol
from realmlog.credential import sign_object
from realmlog.error_codes import ERROR_CODES
from realmlog.errors import ApiError
from realmlog.protocol import Domain
from realmlog.signatures import is_valid_signature
from realmlog.submission import Failure, Submission, parse_outcome

VECTORS = json.loads((Path(__file__).parents[3] / "vectors/format-1.json").read_bytes())
SUCCESSIONS = json.loads((Path(__file__).parents[3] / "vectors/successions.json").read_bytes())
REFUSALS = json.loads((Path(__file__).parents[3] / "vectors/refusals.json").read_bytes())
OBJECTS, HISTORY = VECTORS["client_objects"], VECTORS["history"]
EVIDENCE = {
    item["id"]: protocol.EVIDENCE.decode(bytes.fromhex(item["bytes"]))
    for item in HISTORY["evidence"]
}


def test_actions_of_rules_version_2_match_the_vectors():
    vectors = json.loads((Path(__file__).parents[3] / "vectors/records.json").read_bytes())
    for event in vectors["events"]:
        action = event["fields"]["action"]
        assert protocol.ACTION.decode(encoded := protocol.ACTION.encode(action)) == action
        assert encoded.hex() in event["signed_bytes"]


def build_identity(certificate_id):
    certificate = EVIDENCE[certificate_id]["station_certificate"]
    root, rotations = EVIDENCE[certificate["content"]["root"]], []
    while "root_rotation" in root:
        rotations.insert(0, root["root_rotation"])
        root = EVIDENCE[rotations[0]["content"]["predecessor"]]
    return {"genesis": root["genesis"], "rotations": rotations, "certificate": certificate}


def verify_certificate(header, certificate):
    certificate_id = certificate["station_certificate"]
    if certificate_id not in EVIDENCE:
        raise InvalidResponseError("unknown certificate")
    station = proofs.verify_station_identity(build_identity(certificate_id), certificate_id)
    proofs.verify_commit_signature(header, certificate, station)


def assert_every_byte_is_verified(hexadecimal, verify_bytes):
    data = bytes.fromhex(hexadecimal)
    verify_bytes(data)
    corrupted = [
        data[:index] + bytes([byte ^ 1]) + data[index + 1 :] for index, byte in enumerate(data)
    ]
    for item in [*corrupted, data[:-1], data + b"\0"]:
        with pytest.raises((InvalidResponseError, ValueError)):
            verify_bytes(item)


@pytest.mark.parametrize(
    ("codec", "domain", "vectors"),
    [
        (protocol.EVENT, Domain.EVENT, HISTORY["events"]),
        (protocol.CONTROL_EVENT, Domain.CONTROL_EVENT, OBJECTS["control_events"]),
        (protocol.GRANT, Domain.GRANT, [OBJECTS["grant"]]),
        (protocol.READ_TOKEN, Domain.READ_TOKEN, [OBJECTS["read_token"]]),
    ],
)
def test_signed_objects(codec, domain, vectors):
    for vector in vectors:
        encoded = codec.encode(vector["fields"])
        key = SigningKey(bytes.fromhex(vector["signer_seed"]))
        object_hash, signature = sign_object(key, domain, encoded)
        assert object_hash == vector["hash"]
        assert (encoded + signature).hex() == vector["signed_bytes"]
        assert codec.decode(encoded) == vector["fields"]


def test_hashes_and_error_codes():
    body, name, key = OBJECTS["body"], OBJECTS["name"], OBJECTS["record_key"]
    content = bytes.fromhex(body["content"])
    assert protocol.compute_body_digest({**body, "content": content}) == body["digest"]
    assert protocol.hash_name(name["salt"], name["name"]) == name["hash"]
    assert protocol.hash_record_key(key["secret"], key["key"]) == key["hash"]
    assert [protocol.compute_evidence_id(item) for item in EVIDENCE.values()] == list(EVIDENCE)
    assert {code: number for number, code in ERROR_CODES.items()} == VECTORS["error_codes"]


@pytest.mark.parametrize("expected", [7, "absent", "any"])
def test_refusal_is_final_only_if_it_is_permanent(expected):
    action = {"type": "record.put", "expected": expected}
    submission = Submission("", action, b"", 0, was_unknown=True)
    for code, number in VECTORS["error_codes"].items():
        permanence = REFUSALS["permanence"][code]
        is_final = permanence == "always" or (permanence, expected) == ("with_exact_version", 7)
        refusal = parse_outcome({"refused": {"code": number, "message": ""}})
        assert submission.can_still_commit(refusal) != is_final, code
        request_error = ApiError(code, "", retryable=False, status=400)
        assert submission.can_still_commit(Failure("refused", request_error)), code


@pytest.mark.parametrize("vector", [HISTORY["receipt"], SUCCESSIONS["receipt"]])
def test_receipt(vector):
    def verify_bytes(data):
        receipt = protocol.RECEIPT.decode(data)
        proofs.verify_inclusion(receipt, vector["event_id"])
        verify_certificate(receipt["header"], receipt["certificate"])

    assert_every_byte_is_verified(vector["bytes"], verify_bytes)


@pytest.mark.parametrize("vector", HISTORY["state_proofs"])
def test_state_proof(vector):
    key = bytes.fromhex(vector["key_bytes"])
    value = vector["value_bytes"] and bytes.fromhex(vector["value_bytes"])

    def verify_bytes(data, claimed_value=value):
        proof = protocol.STATE_PROOF.decode(data)
        header = proofs.verify_state_value(proof, key, claimed_value)
        verify_certificate(header, proof["certificate"])

    assert_every_byte_is_verified(vector["bytes"], verify_bytes)
    with pytest.raises(InvalidResponseError):
        verify_bytes(bytes.fromhex(vector["bytes"]), None if value else b"value")


def test_station_identity_needs_its_own_genesis():
    identities = {
        key: build_identity(key) for key, item in EVIDENCE.items() if "station_certificate" in item
    }
    assert any(identity["rotations"] for identity in identities.values())
    for certificate_id, identity in identities.items():
        station = proofs.verify_station_identity(identity, certificate_id)
        assert EVIDENCE[station.organization] == {"genesis": identity["genesis"]}
        genesis = {**identity["genesis"], "next_root_key_hash": protocol.ZERO_HASH}
        with pytest.raises(InvalidResponseError):
            proofs.verify_station_identity({**identity, "genesis": genesis}, certificate_id)


def test_signatures_follow_zip_215():
    path = Path(__file__).parents[3] / "vectors/signatures.json"
    for case in json.loads(path.read_bytes()):
        arguments = (bytes.fromhex(case[name]) for name in ("key", "message", "signature"))
        assert is_valid_signature(*arguments) == case["is_valid"], case["name"]
