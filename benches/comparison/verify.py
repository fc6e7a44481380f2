"""The check on one core: realmlog with each signature backend, ruma and biscuit-auth."""

import os

from .programs import read_report
from .rounds import compute_ratio, run_rounds


def run_comparison(arguments, realmlog, peers, directory):
    all_cpus = sorted(os.sched_getaffinity(0))
    cpus = all_cpus[-1:]
    check = [realmlog, "bench", "verify", "--json", "--events", arguments.events]
    check += ["--history", directory / "history"]
    # The first run generates the history on all cores. Its result is not used.
    read_report(check, all_cpus)
    measurements = {
        "realmlog": lambda: read_report(check, cpus, REALMLOG_PORTABLE_VERIFIER="0"),
        "ruma": lambda: read_report([peers, "ruma", arguments.duration], cpus),
        "realmlog_portable": lambda: read_report(check, cpus, REALMLOG_PORTABLE_VERIFIER="1"),
        "realmlog_avx2": lambda: read_report(check, cpus, REALMLOG_DISABLE_AVX512="1"),
        "biscuit_cached": lambda: read_report([peers, "biscuit-cached", arguments.duration], cpus),
    }
    runs = run_rounds(measurements, arguments.rounds)
    return {
        "ratio_to_ruma": compute_ratio(runs, "realmlog", "ruma"),
        "portable_ratio_to_ruma": compute_ratio(runs, "realmlog_portable", "ruma"),
        "avx2_ratio_to_ruma": compute_ratio(runs, "realmlog_avx2", "ruma"),
        "ratio_to_biscuit_cached": compute_ratio(runs, "realmlog", "biscuit_cached"),
        "backend": runs["realmlog"][0]["backend"],
        "runs": runs,
    }
