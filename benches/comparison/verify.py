"""The check on one core: realmlog with each signature backend, ruma and biscuit-auth."""

import os

from .programs import read_report
from .rounds import compute_ratio, run_rounds

# A lightly loaded node verifies about this many events together.
SMALL_BATCH_EVENTS = 32


def run_comparison(arguments, realmlog, peers, directory):
    all_cpus = sorted(os.sched_getaffinity(0))
    cpus = all_cpus[-1:]
    check = [realmlog, "bench", "verify", "--json", "--events", arguments.events]
    small_batch_check = [*check, "--batch-events", SMALL_BATCH_EVENTS]
    small_batch_check += ["--history", directory / "small-batch-history"]
    check += ["--history", directory / "history"]
    # The first run generates a history on all cores. Its result is not used.
    read_report(check, all_cpus)
    read_report(small_batch_check, all_cpus)
    measurements = {
        "realmlog": lambda: read_report(check, cpus, REALMLOG_PORTABLE_VERIFIER="0"),
        "ruma": lambda: read_report([peers, "ruma", arguments.duration], cpus),
        "realmlog_portable": lambda: read_report(check, cpus, REALMLOG_PORTABLE_VERIFIER="1"),
        "realmlog_avx2": lambda: read_report(check, cpus, REALMLOG_DISABLE_AVX512="1"),
        "realmlog_small_batch": lambda: read_report(small_batch_check, cpus),
        "biscuit_cached": lambda: read_report([peers, "biscuit-cached", arguments.duration], cpus),
    }
    runs = run_rounds(measurements, arguments.rounds)
    return {
        "ratio_to_ruma": compute_ratio(runs, "realmlog", "ruma"),
        "portable_ratio_to_ruma": compute_ratio(runs, "realmlog_portable", "ruma"),
        "avx2_ratio_to_ruma": compute_ratio(runs, "realmlog_avx2", "ruma"),
        "small_batch_ratio_to_ruma": compute_ratio(runs, "realmlog_small_batch", "ruma"),
        "ratio_to_biscuit_cached": compute_ratio(runs, "realmlog", "biscuit_cached"),
        "backend": runs["realmlog"][0]["backend"],
        "runs": runs,
    }
