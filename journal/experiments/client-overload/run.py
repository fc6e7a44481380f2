"""Overloads a small node through one SDK. Usage: run.py BINARY BUSY_COUNT FACTORS COMMAND...

The node has the first of this process's cores, which it shares with BUSY_COUNT busy loops. COMMAND gets a JSON list with
the rate of each second; zeros mean 4,000 closed-loop writers, which measure the capacity
before and after the overload. Goodput is relative to the mean of the two.
"""

import json
import os
import subprocess
import sys
import tempfile
from collections import Counter

OVERLOAD_SECONDS, NORMAL_SECONDS = 30, 12
binary, busy_count, factors, *command = sys.argv[1:]
node_cpu, *client_cpus = map(str, sorted(os.sched_getaffinity(0)))


def run_load(rates: list[int]) -> tuple[list[list[float]], dict[str, int], int]:
    arguments = ["taskset", "-c", ",".join(client_cpus), *command, json.dumps(rates)]
    process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    process.stdout.readline()
    with open(f"/proc/{process.pid}/status") as status:
        peak_kib = next(int(line.split()[1]) for line in status if line.startswith("VmHWM"))
    result = json.loads(process.communicate("\n")[0])
    return result["samples"], result["failures"], peak_kib // 1024


def compute_rate(samples: list[list[float]], start: int, end: int) -> float:
    return sum(start <= finish < end for _, finish in samples) / (end - start)


def compute_p99(samples: list[list[float]], second: int) -> int:
    latencies = sorted(finish - due for due, finish in samples if second <= due < second + 1)
    return round(latencies[len(latencies) * 99 // 100] * 1000) if latencies else -1


def measure_capacity() -> float:
    return compute_rate(run_load([0] * 15)[0], 3, 15)


def measure_overload(factor: float) -> None:
    capacity = measure_capacity()
    normal, end = int(capacity * 0.3), 3 + OVERLOAD_SECONDS
    rates = [normal] * 3 + [int(capacity * factor)] * OVERLOAD_SECONDS + [normal] * NORMAL_SECONDS
    samples, failures, peak_mib = run_load(rates)
    later_capacity, codes = measure_capacity(), Counter()
    goodput = 2 * compute_rate(samples, 3, end) / (capacity + later_capacity)
    for key, count in failures.items():
        second, code = key.split()
        codes[code + ("" if int(second) < end else " afterwards")] += count
    print(
        f"{factor}x of {capacity:.0f}/s, later {later_capacity:.0f}/s: goodput {goodput:.0%},",
        f"peak {peak_mib} MiB, p99 ms before {compute_p99(samples, 2)},",
        f"during {compute_p99(samples, end - 5)},",
        f"after {[compute_p99(samples, end + second) for second in range(NORMAL_SECONDS)]},",
        dict(codes),
        flush=True,
    )


for factor in factors.split(","):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as home:
        os.environ["REALMLOG_HOME"] = home
        on_first_core = ["taskset", "-c", node_cpu]
        start_command = [binary, "dev", "up", "--organizations", "1", "--nodes", "1"]
        subprocess.run(on_first_core + start_command, check=True, stdout=subprocess.DEVNULL)
        busy_command = [*on_first_core, "setsid", "sh", "-c", "while :; do :; done"]
        busy_loops = [subprocess.Popen(busy_command) for _ in range(int(busy_count))]
        try:
            measure_overload(float(factor))
        finally:
            for process in busy_loops:
                process.kill()
            subprocess.run([binary, "dev", "down"], stdout=subprocess.DEVNULL)
