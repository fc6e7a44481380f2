"""Replicated commits on three nodes: a realmlog station, etcd and NATS JetStream."""

import os
import subprocess
import sys

from .clusters import NODE_COUNT, build_etcd_flags, build_jetstream_flags, start_cluster
from .programs import format_list, install_server, read_report
from .rounds import compute_ratio, print_progress, run_rounds

CORES_PER_PROCESS = 4
REALM_COUNT = 1000
FIXED_RATE_FLAGS = ("--rate", 10_000)
IN_FLIGHT_CANDIDATES = (512, 2048)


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
    """Runs each system with the same cores, file system and duration."""

    def __init__(self, duration, realmlog, peers, directory):
        self.duration = duration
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

    def measure_peer(self, peer, *flags):
        with start_cluster(*self.servers[peer], self.node_cpus, self.directory) as ports:
            command = [self.peers, peer, "--ports", format_list(ports), "--duration", self.duration]
            return read_report([*command, *flags], self.generator_cpus)

    def find_best_in_flight(self, peer):
        """Returns the number of concurrent writes at which `peer` has the highest throughput."""
        rates = {}
        for in_flight in IN_FLIGHT_CANDIDATES:
            report = self.measure_peer(peer, "--in-flight", in_flight)
            print_progress(f"{peer} with {in_flight} in flight", report)
            rates[in_flight] = report["events_per_second"]
        return max(rates, key=rates.get)

    def measure_realmlog(self, mode, realm_count, *flags):
        command = [self.realmlog, "bench", "station", "--json", "--duration", self.duration]
        command += ["--mode", mode, "--realms", realm_count, *flags]
        command += ["--node-cpus", ":".join(map(format_list, self.node_cpus))]
        return read_report(command, self.generator_cpus, TMPDIR=str(self.directory))


def run_comparison(arguments, realmlog, peers, directory):
    testbed = Testbed(arguments.duration, realmlog, peers, directory)
    in_flight = {peer: testbed.find_best_in_flight(peer) for peer in testbed.servers}
    measure_realmlog, measure_peer = testbed.measure_realmlog, testbed.measure_peer
    measurements = {
        "realmlog": lambda: measure_realmlog("single", REALM_COUNT),
        "etcd": lambda: measure_peer("etcd", "--in-flight", in_flight["etcd"]),
        "realmlog_fixed_rate": lambda: measure_realmlog("single", REALM_COUNT, *FIXED_RATE_FLAGS),
        "etcd_fixed_rate": lambda: measure_peer("etcd", *FIXED_RATE_FLAGS),
        "realmlog_batch": lambda: measure_realmlog("batch", REALM_COUNT),
        "jetstream": lambda: measure_peer("jetstream", "--in-flight", in_flight["jetstream"]),
        "realmlog_hot_realm": lambda: measure_realmlog("batch", 1),
    }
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
        "peer_in_flight": in_flight,
        "node_cpus": testbed.node_cpus,
        "runs": runs,
    }
