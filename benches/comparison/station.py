"""Replicated commits on three nodes: a realmlog station, etcd and NATS JetStream."""

import os
import subprocess
import sys
from functools import partial

from .clusters import NODE_COUNT, build_etcd_flags, build_jetstream_flags, start_cluster
from .programs import format_list, install_server, read_report
from .rounds import compute_ratio, print_progress, run_rounds

CORES_PER_PROCESS = 4
REALM_COUNT = 1000
FIXED_RATE_FLAGS = ("--rate", 10_000)
WARMUP_SECONDS = 1
TUNING_SECONDS = 2
BATCH_SIZE = 256
# Every system is tried with each of these numbers of events in flight.
IN_FLIGHT_SETTINGS = [("--in-flight", count) for count in (512, 2048, 4096, 16384)]
JETSTREAM_SETTINGS = [
    ("--method", method, "--batch-size", batch_size, *in_flight)
    for method, batch_size in [
        ("async", 1),
        ("async", BATCH_SIZE),
        ("atomic", BATCH_SIZE),
        ("fast", BATCH_SIZE),
    ]
    for in_flight in IN_FLIGHT_SETTINGS
]


def assign_cpus():
    """Returns the CPUs of each node and then of the load generator."""
    cpus = sorted(os.sched_getaffinity(0))
    process_count = NODE_COUNT + 1
    required_count = process_count * CORES_PER_PROCESS
    if len(cpus) < required_count:
        message = f"all processes share {len(cpus)} cores; separate cores need {required_count}"
        print(f"warning: {message}", file=sys.stderr)
        return [cpus] * process_count
    starts = range(len(cpus) - required_count, len(cpus), CORES_PER_PROCESS)
    return [cpus[start : start + CORES_PER_PROCESS] for start in starts]


class Testbed:
    """Runs each system with the same cores, file system and warm-up."""

    def __init__(self, realmlog, peers, directory):
        self.realmlog = realmlog
        self.peers = peers
        self.directory = directory
        *self.node_cpus, self.generator_cpus = assign_cpus()
        self.servers = {
            "etcd": (install_server("etcd", "etcd-server"), build_etcd_flags),
            "jetstream": (install_server("nats-server", "nats-server"), build_jetstream_flags),
        }

    def read_version(self, peer):
        output = subprocess.check_output([self.servers[peer][0], "--version"], text=True)
        return output.splitlines()[0].split()[-1]

    def measure_peer(self, peer, duration, *flags):
        with start_cluster(*self.servers[peer], self.node_cpus, self.directory) as ports:
            command = [self.peers, peer, "--ports", format_list(ports)]
            command += ["--warmup", WARMUP_SECONDS, "--duration", duration, *flags]
            return read_report(command, self.generator_cpus)

    def measure_realmlog(self, mode, realm_count, duration, *flags):
        command = [self.realmlog, "bench", "station", "--json", "--mode", mode]
        command += ["--realms", realm_count, "--batch-size", BATCH_SIZE]
        command += ["--node-cpus", ":".join(map(format_list, self.node_cpus))]
        command += ["--warmup", WARMUP_SECONDS, "--duration", duration, *flags]
        return read_report(command, self.generator_cpus, TMPDIR=str(self.directory))


def format_flags(flags):
    return " ".join(map(str, flags))


def find_best_setting(name, measure, settings):
    """Returns the element of `settings` with which `measure` has the highest throughput."""
    rates = {}
    for flags in settings:
        label = f"{name} {format_flags(flags)}"
        try:
            report = measure(TUNING_SECONDS, *flags)
        except subprocess.CalledProcessError:
            # A peer may refuse so many concurrent writes. realmlog fails only with a wrong answer.
            if name.startswith("realmlog"):
                raise
            print(f"{label} failed", file=sys.stderr)
            continue
        print_progress(label, report)
        rates[flags] = report["events_per_second"]
    if not rates:
        sys.exit(f"error: {name} failed with every setting")
    return max(rates, key=rates.get)


def run_comparison(arguments, realmlog, peers, directory):
    testbed = Testbed(realmlog, peers, directory)
    systems = {
        "realmlog": partial(testbed.measure_realmlog, "single", REALM_COUNT),
        "etcd": partial(testbed.measure_peer, "etcd"),
        "realmlog_batch": partial(testbed.measure_realmlog, "batch", REALM_COUNT),
        "jetstream": partial(testbed.measure_peer, "jetstream"),
        "realmlog_hot_realm": partial(testbed.measure_realmlog, "batch", 1),
    }
    measurements, best_settings = {}, {}
    for name, measure in systems.items():
        settings = JETSTREAM_SETTINGS if name == "jetstream" else IN_FLIGHT_SETTINGS
        best_settings[name] = find_best_setting(name, measure, settings)
        measurements[name] = partial(measure, arguments.duration, *best_settings[name])
    for name in ("realmlog", "etcd"):
        measure = partial(systems[name], arguments.duration, *FIXED_RATE_FLAGS)
        measurements[f"{name}_fixed_rate"] = measure
    runs = run_rounds(measurements, arguments.rounds)
    ratios = {
        "ratio_to_etcd": ("realmlog", "etcd"),
        "p99_ratio_to_etcd": ("realmlog_fixed_rate", "etcd_fixed_rate", "commit_p99_ms"),
        "batch_ratio_to_jetstream_default": ("realmlog_batch", "jetstream"),
        "hot_realm_ratio_to_jetstream_default": ("realmlog_hot_realm", "jetstream"),
    }
    return {
        **{name: compute_ratio(runs, *operands) for name, operands in ratios.items()},
        "peer_versions": {peer: testbed.read_version(peer) for peer in testbed.servers},
        "best_settings": {name: format_flags(flags) for name, flags in best_settings.items()},
        "node_cpus": testbed.node_cpus,
        "runs": runs,
    }
