"""A killed mirror forgets the seals after its last checkpoint, and has no room to compact the resulting span.

That span's commits keep its bundles marked, so it is never released. With --control the mirror is not stopped during its replay.
FSYNC_LIBRARY optionally names a preloaded library that slows the mirror's fsync.
"""

import contextlib
import os
import sys
import time

from harness import IS_CONTROL, SigningOrganization, WaitTimeoutError, run_case

SETTINGS = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\n'


def run_scenario():
    alpha, beta = SigningOrganization("alpha"), SigningOrganization("beta", tables=SETTINGS)
    mirror, owner, reader = beta.nodes[0], alpha.enrol_person("owner"), beta.enrol_person("reader")
    if library := os.getenv("FSYNC_LIBRARY"):
        mirror.stop_server()
        mirror.process_options = {"env": dict(os.environ, LD_PRELOAD=library)}
        mirror.start_server()
        mirror.wait_until_ready(60)
    realm = owner.create_realm()
    owner.add_member(realm, realm.id, reader)
    reader.wait_for_commit(realm)

    def list_files():
        files = {}
        for path in (mirror.directory / "data/mirror").iterdir():
            with contextlib.suppress(OSError):
                files[path.name] = path.stat().st_size
        return files

    def post_batch():
        owner.commit_batch([agent.sign_post(realm, realm.id, b"x" * 200) for agent in owner.issue_agents(100)])

    # The replay of a backlog is faster than a checkpoint.
    mirror.stop_server()
    for _ in range(150):
        post_batch()
    mirror.start_server()
    deadline = time.monotonic() + 15
    while sum(list_files().values()) < 21 << 20 and time.monotonic() < deadline:
        time.sleep(0.005)
    old_names = {name for name in list_files() if name.endswith(".records") and "pack" not in name}
    if not IS_CONTROL:
        mirror.process.terminate() if "--sigterm" in sys.argv else mirror.process.kill()
        mirror.process.wait()
        mirror.start_server()
    mirror.wait_until_ready(60)
    for _ in range(60):
        post_batch()
    has_caught_up = False
    with contextlib.suppress(WaitTimeoutError):
        reader.wait_for_commit(realm, timeout_seconds=30)
        has_caught_up = True
    files = list_files()
    old_bytes = sum(files.get(name, 0) for name in old_names)
    return has_caught_up and old_bytes < 8 << 20, (
        f"has_caught_up={has_caught_up}; {old_bytes >> 20} MiB of the records before the restart remain; "
        f"the mirror has {sum(files.values()) >> 20} MiB"
    )


run_case(run_scenario, "the mirror releases its oldest history and catches up within 30 s")
