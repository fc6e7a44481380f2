"""A full station must judge a transaction as a whole: a deletion with a check commits, and one with a put waits.

`reserved_disk_bytes` exceeds the free space. With `--control` the station is not full, and both commit.
"""

import json

from harness import IS_CONTROL, create_organization, create_realm, run_case, run_cli, summarize_result, wait_until


def run_scenario():
    (node,) = create_organization("alpha")
    realm = create_realm("project", "alpha")
    for key in "first", "second":
        run_cli("record", "put", realm, key, "value", "-c", "alpha")
    options = ["-c", "alpha", "--retry-timeout", "3s"]
    if not IS_CONTROL:
        node.stop_server()
        node.write_configuration(f"[storage]\nreserved_disk_bytes = {1 << 50}\n")
        node.start_server()
        wait_until(
            lambda: "storage_unavailable" in run_cli("post", realm, "x", *options, check=False).stderr,
            60,
            "a full station",
        )

    def commit_transaction(*operations):
        return run_cli("transaction", realm, "--file", "-", *options, input=json.dumps(operations), check=False)

    erasure = commit_transaction(
        {"action": "record.check", "key": "absent", "expect": "absent"},
        {"action": "record.delete", "key": "first", "expect": "any"},
    )
    move = commit_transaction(
        {"action": "record.delete", "key": "second", "expect": "any"},
        {"action": "record.put", "key": "third", "value": "value", "expect": "any"},
    )
    is_move_expected = move.returncode == 0 if IS_CONTROL else "storage_unavailable" in move.stderr
    return erasure.returncode == 0 and is_move_expected, f"{summarize_result(erasure)}; {summarize_result(move)}"


run_case(run_scenario, "the checked deletion commits, and the move gets storage_unavailable")
