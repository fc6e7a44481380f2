"""Prints the figures of where-time-goes.md.

Usage: report.py MERGED_RESULT HOST_DIRECTORY...
Each directory has a host's part result, and the output of sample_nodes.py, probe_host.py and fold_profile.py, compressed with gzip.
"""

import collections
import gzip
import json
import statistics
import sys
from pathlib import Path

WARMUP_SECONDS = 15
WINDOWS = {"steady": (2, 28), "burst": (33, 49), "late": (90, 108)}
SYSTEM_CALL_GROUPS = {
    "sending": ("sendto", "sendmsg", "writev", "recvfrom", "recvmsg"),
    "disk": ("pwrite", "pread", "fsync", "fdatasync", "rename", "statx", "fallocate", "sync_file", "openat"),
    "sleeping and waking": ("epoll", "futex", "nanosleep"),
}


def read_lines(path):
    return [json.loads(line) for line in gzip.open(path) if line.endswith(b"}\n")]


def compute_quantiles(values, fractions=(0.5, 0.9, 1)):
    ordered = sorted(values)
    return [round(ordered[int(fraction * (len(ordered) - 1))], 3) for fraction in fractions]


def compute_histogram_ms(buckets, fraction):
    remaining = fraction * sum(count for _, count in buckets)
    for microseconds, count in buckets:
        remaining -= count
        if remaining <= 0:
            return microseconds / 1e3
    return 0


def list_node_usage(directory, start, end):
    rows = [row for row in read_lines(directory / "nodes.jsonl.gz") if start < row["time"] < end]
    probes = [row for row in read_lines(directory / "probe.jsonl.gz") if start < row["time"] < end]
    for name, last in rows[-1]["nodes"].items() if rows else ():
        first = rows[0]["nodes"].get(name)
        if not first or first["pid"] != last["pid"]:
            continue
        seconds = rows[-1]["time"] - rows[0]["time"]
        rates = {
            thread: [(after - before) / seconds for after, before in zip(times, first["times"].get(thread, times))]
            for thread, times in last["times"].items()
        }
        states = sum((collections.Counter(row["nodes"].get(name, {}).get("states", {})) for row in rows), collections.Counter())
        yield {
            "name": name,
            "pid": last["pid"],
            "directory": directory,
            "running": sum(rate[0] for rate in rates.values()),
            "runnable": sum(rate[1] for rate in rates.values()),
            "rates": rates,
            "states": states,
            "steal": statistics.mean(row["steal"] for row in probes),
            "busy": statistics.mean(row["busy"] for row in probes),
            "trip_p99": compute_quantiles([value for row in probes for value in row["trip"]], [0.99])[0],
        }


def print_usage(label, nodes):
    states = sum((node["states"] for node in nodes), collections.Counter())
    shares = {state: round(count / states.total(), 3) for state, count in states.items()}
    means = {key: round(statistics.mean(node[key] for node in nodes), 3) for key in ("running", "runnable", "steal", "busy", "trip_p99")}
    threads = collections.Counter()
    for node in nodes:
        threads.update({thread: rate[0] / len(nodes) for thread, rate in node["rates"].items()})
    print(f"  {label} ({len(nodes)}):", shares, means, [(name, round(cores, 3)) for name, cores in threads.most_common(5)])


def print_profile(window, nodes, directories):
    groups, functions = (collections.defaultdict(collections.Counter) for _ in range(2))
    for directory in directories:
        path = directory / f"{window}.folded.gz"
        roles = {str(node["pid"]): node["role"] for node in nodes if node["directory"] == directory}
        for pid, thread, entry, function, count in json.load(gzip.open(path)) if path.exists() else ():
            role = roles.get(pid, "other processes")
            matches = [group for group, calls in SYSTEM_CALL_GROUPS.items() if any(call in entry for call in calls)]
            groups[role][thread if pid not in roles else matches[0] if matches else entry] += count
            functions[role][f"{thread} {function if entry == 'user' else entry}"] += count
    for role, counts in groups.items():
        total = counts.total()
        print(f"  profile of {role}, {total} samples:", [(name, round(count / total, 3)) for name, count in counts.most_common(8)])
        for name, count in functions[role].most_common(60 if role != "other processes" else 0):
            print(f"      {100 * count / total:5.2f}% {name[:170]}")


result = json.loads(Path(sys.argv[1]).read_text().splitlines()[0])
directories = [Path(argument) for argument in sys.argv[2:]]
start = result["start_unix_seconds"] + WARMUP_SECONDS
loads = [json.load(gzip.open(path))["load"] for directory in directories for path in directory.glob("*.json.gz")]
receivers = {int(index): buckets for load in loads if load for index, buckets in load["delivery_latencies_by_receiver"].items() if buckets}
for fraction in (0.5, 0.99):
    latencies = {index: compute_histogram_ms(buckets, fraction) for index, buckets in receivers.items()}
    print(f"delivery quantile {fraction} by receiver:", compute_quantiles(latencies.values()), sorted(latencies, key=latencies.get)[-8:])
for window, (first_second, last_second) in WINDOWS.items():
    nodes = [node for directory in directories for node in list_node_usage(directory, start + first_second, start + last_second)]
    nodes.sort(key=lambda node: node["running"])
    leaders = {int(node["name"].split("-")[1]): node for node in nodes}
    for node in nodes:
        index = int(node["name"].split("-")[1])
        node["role"] = "followers" if leaders[index] is not node else "largest leaders" if index < 3 else "leaders"
    print(window, "cores:", round(sum(node["running"] for node in nodes), 1))
    by_latency = [leaders[index] for index in sorted(latencies, key=latencies.get) if index in leaders]
    split = len(by_latency) * 9 // 10
    print_usage("leaders up to 90% of delivery p99", by_latency[:split])
    print_usage("the last 10%", by_latency[split:])
    print_usage("followers", [node for node in nodes if node["role"] == "followers"])
    for node in nodes[-4:]:
        print_usage(node["name"], [node])
    probes = [row for directory in directories for row in read_lines(directory / "probe.jsonl.gz") if first_second < row["time"] - start < last_second]
    print("  probes p50, p99:", {key: compute_quantiles([value for row in probes for value in row[key]], (0.5, 0.99)) for key in ("sync", "wake", "trip")})
    print_profile(window, nodes, directories)
