"""A leader with a mistyped S3 prefix marks messages as expired, and they stay in the archive permanently.

The leader writes the retention tombstone below its own prefix without checking that the object exists
there, and the catalog records the volume as expired. Correcting node.toml and copying the stray objects
back as docs/archive.md describes (without overwriting) makes `doctor` and `archive verify` pass.

Needs `minio` in PATH or in MINIO_BINARY. With --control all nodes have the right prefix.
"""

import subprocess
import time

from harness import (
    IS_CONTROL,
    WORK_DIRECTORY,
    create_organization,
    create_realm,
    find_files_with,
    run_case,
    run_cli,
    run_json,
    start_minio,
    wait_until,
)

SECRET = "expire-me-7f3a9c1e5b"


def elect_last_node(nodes, realm):
    """Hold an election between the last two of the three `nodes`, in which the last one has the longer log."""
    nodes[1].stop_server()
    run_cli("post", realm, "without node 1")
    nodes[0].stop_server()
    nodes[1].start_server()
    wait_until(nodes[2].is_leader, 60, "the election of node 2")
    nodes[0].start_server()
    nodes[0].wait_until_ready()


def run_scenario():
    port = start_minio()

    def format_settings(prefix, retention="5s"):
        return (
            f'[storage]\nmessage_retention = "{retention}"\nmin_local_history = "2s"\n'
            f'[archive]\nurl = "s3://bucket/{prefix}"\nendpoint = "http://127.0.0.1:{port}"\naccess_key_id = "test-user"\n'
            f'secret_access_key_file = "{WORK_DIRECTORY / "archive.secret"}"\ninterval = "2s"\n'
        )

    def count_plaintext_objects():
        return len(find_files_with("minio/bucket/history", SECRET.encode()))

    # Only the leader's retention applies, so the message expires once node 2 leads.
    nodes = create_organization("alpha", 3, format_settings("history", retention="1h"), worker_threads=None)
    realm = create_realm("project", "alpha")
    event_id = run_json("post", realm, SECRET)["event_id"]
    wait_until(count_plaintext_objects, 60, "the post in the archive")
    # A later volume is written only once the catalog lists that of the post.
    run_cli("post", realm, "in the next volume")
    wait_until(lambda: find_files_with("minio/bucket/history", b"in the next volume"), 60, "the next volume")

    nodes[2].write_configuration(format_settings("history" if IS_CONTROL else "histroy"))
    nodes[2].restart_server()
    elect_last_node(nodes, realm)
    assert IS_CONTROL or count_plaintext_objects(), "the message expired before node 2 became the leader"
    run_cli("post", realm, "a later message")
    # The retention period and four intervals.
    time.sleep(13)

    for node in nodes:
        node.write_configuration(format_settings("history"))
        node.restart_server()
    subprocess.run(["cp", "-a", "--no-clobber", "minio/bucket/histroy/.", "minio/bucket/history"], capture_output=True)
    wait_until(lambda: not count_plaintext_objects(), 30)
    object_count = count_plaintext_objects()
    verification = nodes[0].run_command("archive", "verify", check=False)
    doctor_statuses = [node.run_command("doctor", check=False).returncode for node in nodes]
    body_status = run_json("events", realm, "--id", event_id)["event"]["body_status"]
    return not object_count or verification.returncode != 0, (
        f"{object_count} objects of the archive hold the plaintext; body_status is {body_status}; "
        f"archive verify exits {verification.returncode}; doctor exits {doctor_statuses}"
    )


run_case(run_scenario, "the expired message leaves the archive once the prefix is corrected, or archive verify fails")
