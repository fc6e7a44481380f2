"""Compares this verifier with the verdicts and digests that `generate_history` recorded."""

import json
from collections import Counter
from collections.abc import Iterable

from .borsh import DecodeError, decode_value
from .evidence import Evidence
from .objects import CertifiedRun
from .realm import Realm
from .verdicts import RejectionError, UndecidedError


class MismatchError(Exception):
    """A recorded result differs from this verifier's."""


def judge_run(realm: Realm, encoded_run: bytes) -> dict[str, str | int | None]:
    """Applies `encoded_run`, and returns the result in the form of a history line."""
    code, entry_index = None, None
    try:
        realm.apply_run(decode_value(CertifiedRun, encoded_run))
    except DecodeError:
        code = "malformed"
    except UndecidedError as error:
        code = error.code
    except RejectionError as error:
        code, entry_index = error.code, error.entry_index
    digest = realm.get_state_digest()
    state_digest = digest.hex() if digest else None
    return {"code": code, "entry_index": entry_index, "state_digest": state_digest}


def compare_history(lines: Iterable[str]) -> Counter[str]:
    """Checks every line of a history, and returns the number of runs with each verdict."""
    records = map(json.loads, lines)
    header = next(records)
    realm = Realm(bytes.fromhex(header["realm"]), Evidence(map(bytes.fromhex, header["evidence"])))
    verdict_counts: Counter[str] = Counter()
    for line_number, record in enumerate(records, 2):
        computed = judge_run(realm, bytes.fromhex(record["run"]))
        recorded = {key: record[key] for key in computed}
        if computed != recorded:
            raise MismatchError(f"line {line_number}: recorded {recorded}, computed {computed}")
        verdict_counts[record["code"] or "accepted"] += 1
    return verdict_counts
