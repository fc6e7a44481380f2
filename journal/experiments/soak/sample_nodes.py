"""Print the memory, file descriptors and threads of a process's children until it exits.

Usage: sample_nodes.py PARENT_PID INTERVAL_SECONDS > samples.csv
"""

import sys
import time
from contextlib import suppress
from pathlib import Path


def main(parent_pid: str, interval: float) -> None:
    print("unix_seconds,pid,anonymous_kib,resident_kib,descriptor_count,thread_count")
    while Path("/proc", parent_pid).exists():
        now = int(time.time())
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError, KeyError):
                lines = (process / "status").read_text().splitlines()
                status = {row[0]: row[1] for row in map(str.split, lines) if len(row) > 1}
                if status["PPid:"] == parent_pid:
                    memory = status["RssAnon:"], status["VmRSS:"]
                    descriptor_count = len(list((process / "fd").iterdir()))
                    print(now, process.name, *memory, descriptor_count, status["Threads:"], sep=",")
        sys.stdout.flush()
        time.sleep(interval)


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]))
