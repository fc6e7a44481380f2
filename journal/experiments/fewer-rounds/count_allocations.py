"""Prints allocations and bytes per delivery, and the call sites with the most allocations.

Usage: count_allocations.py DIRECTORY REPORT, after a run of sparse-16.toml on a build with
allocation-counter.patch and REALMLOG_ALLOCATION_DIRECTORY=DIRECTORY.
"""

import collections
import json
import re
import sys
from pathlib import Path

WARMUP_SECONDS = 6
MEASUREMENT_SECONDS = 10

directory, report = Path(sys.argv[1]), json.loads(Path(sys.argv[2]).read_text())
start_time = report["start_unix_seconds"] + WARMUP_SECONDS
end_time = start_time + MEASUREMENT_SECONDS
rates = [0.0, 0.0, 0.0]
for path in directory.glob("*.counts"):
    rows = [[float(text) for text in line.split()] for line in path.read_text().splitlines()]
    rows = [row for row in rows if start_time <= row[0] <= end_time]
    for index in range(len(rates) if len(rows) > 1 else 0):
        rates[index] += (rows[-1][index + 1] - rows[0][index + 1]) / (rows[-1][0] - rows[0][0])
per_delivery = [round(rate / report["deliveries_per_second"], 1) for rate in rates]
print("allocations, their bytes, disk bytes:", per_delivery)

sites: collections.Counter[str] = collections.Counter()
for path in directory.glob("*.stacks"):
    for stack in ("\n" + path.read_text()).split("\n#")[1:]:
        frames = re.findall(r"\d+: (.*(?:realmlog_|rustls|tokio).*)", stack)
        if frames and start_time <= float(stack.split()[0]) <= end_time:
            sites[frames[0]] += 1
for name, count in sites.most_common(40):
    print(f"{100 * count / sites.total():5.1f}% {name}")
