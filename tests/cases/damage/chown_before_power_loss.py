"""A `chown -R` on running nodes, at any time before a power loss, makes every node retire after that power loss.

The documents call `chown` and `chmod` safe, except "at the first start after a power loss". Here the owner does not
even change, and the nodes commit for 12 s afterwards. The power loss is SIGKILL and a new boot id, which a preloaded
library provides, so the script needs `cc`. No write is lost. The control leaves out the `chown`.
"""

import os
import time
from pathlib import Path

from harness import IS_CONTROL, WORK_DIRECTORY, Node, create_organization, run_case, run_cli, run_process, run_program

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>

int open64(const char *path, int flags, ...) {
    int (*open_file)(const char *, int, ...) = dlsym(RTLD_NEXT, "open64");
    va_list arguments;
    va_start(arguments, flags);
    int mode = va_arg(arguments, int);
    va_end(arguments);
    return open_file(strcmp(path, "/proc/sys/kernel/random/boot_id") ? path : getenv("BOOT_ID_FILE"), flags, mode);
}
"""


def create_reboot_environment():
    Path("boot_id.c").write_text(LIBRARY_SOURCE)
    run_program(["cc", "-shared", "-fPIC", "-o", "boot_id.so", "boot_id.c", "-ldl"])
    Path("boot_id").write_text("11111111-2222-3333-4444-555555555555\n")
    return dict(os.environ, LD_PRELOAD=str(WORK_DIRECTORY / "boot_id.so"), BOOT_ID_FILE=str(WORK_DIRECTORY / "boot_id"))


def run_scenario():
    environment = create_reboot_environment()
    nodes = create_organization("alpha", 3, worker_threads=None)
    run_cli("realm", "create", "notes", "-c", "alpha")
    if not IS_CONTROL:
        for node in nodes:
            # The marker file can vanish during the walk, which the documents mention.
            run_process(["chown", "-R", os.getuid(), node.directory], check=False)
    for index in range(12):
        run_cli("post", "notes", f"message {index}", "-c", "alpha")
        time.sleep(1)
    for node in nodes:
        node.process.kill()
    for node in nodes:
        node.process.wait()
    for node in nodes:
        node.start_server(env=environment)
    result = run_cli("post", "notes", "after the power loss", "-c", "alpha", "--retry-timeout", "20s", check=False)
    statuses = [
        (status.get("recovery_reason"), status.get("needs_forced_recovery"))
        for status in map(Node.get_replica_status, nodes)
    ]
    return (
        result.returncode == 0,
        f"a post exits with status {result.returncode}; (recovery_reason, needs_forced_recovery) = {statuses}",
    )


run_case(run_scenario, "the intact nodes vote at once, and a post commits")
