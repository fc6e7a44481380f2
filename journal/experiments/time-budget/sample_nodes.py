"""Prints one line per second of what each node on this host does.

`times` has each thread name's seconds running and runnable since its start. `states` counts samples of the node:
computing (a thread runs or is runnable), disk (none does, and one waits uninterruptibly), or waiting.
"""

import collections
import glob
import json
import os
import re
import time

SAMPLES_PER_SECOND = 5


def read_file(path):
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ""


def list_nodes():
    for process in glob.glob("/proc/[0-9]*"):
        if match := re.search(r"\0server\0.*?(org-\d+-\d+)", read_file(f"{process}/cmdline")):
            yield match[1], os.path.basename(process), glob.glob(f"{process}/task/*")


def sample_state(threads):
    states = {read_file(f"{thread}/stat").rpartition(") ")[2][:1] for thread in threads}
    return "computing" if "R" in states else "disk" if "D" in states else "waiting"


def read_times(threads):
    times = collections.defaultdict(lambda: [0.0, 0.0])
    for thread in threads:
        total = times[read_file(f"{thread}/comm").strip()]
        for index, nanoseconds in enumerate(read_file(f"{thread}/schedstat").split()[:2]):
            total[index] = round(total[index] + int(nanoseconds) / 1e9, 3)
    return times


while True:
    nodes = list(list_nodes())
    states = collections.defaultdict(collections.Counter)
    for _ in range(SAMPLES_PER_SECOND):
        time.sleep(1 / SAMPLES_PER_SECOND)
        for name, _, threads in nodes:
            states[name][sample_state(threads)] += 1
    rows = {name: {"pid": int(pid), "states": states[name], "times": read_times(threads)} for name, pid, threads in nodes}
    print(json.dumps({"time": time.time(), "nodes": rows}), flush=True)
