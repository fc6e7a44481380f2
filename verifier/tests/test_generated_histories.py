"""The verifier and realmlog-core agree on every verdict and digest of seeded histories."""

import json
import subprocess
from pathlib import Path

import pytest

from realmlog_verifier.history import MismatchError, compare_history


def generate_history(*arguments):
    command = "cargo run --quiet --locked --example generate_history"
    return subprocess.check_output(
        [*command.split(), *map(str, arguments)], cwd=Path(__file__).parents[2], text=True
    ).splitlines()


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_every_verdict_and_digest_matches(seed):
    verdict_counts = compare_history(generate_history(seed, 200))
    assert verdict_counts["accepted"] >= 50
    assert verdict_counts["invalid_transaction"] >= 1
    assert len(verdict_counts) >= 15


@pytest.mark.parametrize("seed", [1, 2])
def test_every_verdict_on_policies_and_claims_matches(seed):
    verdict_counts = compare_history(generate_history(seed, 120, 1))
    for code in "not_author", "record_held", "limit_exceeded", "unknown_record":
        assert verdict_counts[code] >= 1


@pytest.mark.parametrize(
    ("key", "value"), [("code", "internal"), ("entry_index", 4096), ("state_digest", "00" * 32)]
)
def test_changed_result_is_reported(key, value):
    lines = generate_history(1, 10)
    lines[-1] = json.dumps(json.loads(lines[-1]) | {key: value})
    with pytest.raises(MismatchError, match=f"line {len(lines)}:"):
        compare_history(lines)
