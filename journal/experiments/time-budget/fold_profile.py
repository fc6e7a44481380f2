"""Counts the samples of `perf script -F comm,pid,ip,sym` by process, thread name, system call and innermost function."""

import collections
import json
import re
import sys

counts = collections.Counter()
for sample in sys.stdin.read().strip().split("\n\n"):
    header, *lines = sample.strip().split("\n")
    thread, _, pid = header.strip().rpartition(" ")
    frames = [(line.strip().split(" ", 1) + ["?"])[:2] for line in lines]
    if not frames or thread.strip() == "swapper":
        continue
    kernel_frames = [symbol for address, symbol in frames if address.startswith("ffff")]
    entries = [symbol for symbol in kernel_frames if re.match("__x64_sys_|asm_exc_page_fault|asm_sysvec|asm_common", symbol)]
    entry = entries[-1] if entries else "kernel" if kernel_frames else "user"
    counts[pid, thread.strip(), entry, frames[0][1]] += 1
json.dump([[*key, count] for key, count in counts.items()], sys.stdout)
