"""Every node of a member whose whole disk budget is used must erase what its station redacts, and let its clients redact.

Promise: AUTH-8, AUTH-10, FED-1. The member's own realm fills its three nodes, which then start with a lower budget.
The station redacts a message with an edit and erases a record. The control keeps the budget.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    post_filler,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

ERASED_TEXTS = ["REDACTED-POST", "REDACTED-EDIT", "ERASED-VALUE", "OWN-POST-0", "OWN-POST-1"]
KEPT_TEXTS = ["KEPT-POST", "KEPT-VALUE"]


def set_budget(nodes, tables):
    for node in nodes:
        node.stop_server()
    for node in nodes:
        node.write_configuration(tables)
        node.start_server()
    for node in nodes:
        node.wait_until_ready(60)


def run_scenario():
    create_organization("alpha")
    members = create_organization("beta", 3)
    realm = create_realm("project", "alpha", "beta")
    own_ids = [run_json("post", realm, f"OWN-POST-{index}", "-c", "beta")["event_id"] for index in range(2)]
    kept_id, post_id = (
        run_json("post", realm, text, "-c", "alpha")["event_id"] for text in ("KEPT-POST", "REDACTED-POST")
    )
    run_cli("message", "edit", realm, post_id, "REDACTED-EDIT", "-c", "alpha")
    run_cli("record", "put", realm, "erased", "ERASED-VALUE", "-c", "alpha")
    run_cli("record", "put", realm, "kept", "KEPT-VALUE", "-c", "alpha")
    post_filler(create_realm("own", "beta"), "beta", 17 << 20)

    def list_stored(texts):
        return [(node.directory.name, text) for node in members for text in texts if has_text(node, text)]

    def has_text(node, text):
        return bool(find_files_with(node.data_directory, text))

    wait_until(lambda: len(list_stored(ERASED_TEXTS + KEPT_TEXTS)) == 21, 30, "every node stores every text")
    set_budget(members, "" if IS_CONTROL else '[storage]\ndisk_budget = "16 MiB"\n')
    run_cli("message", "redact", realm, post_id, "-c", "alpha")
    for command in ("delete", "erase"):
        run_cli("record", command, realm, "erased", "-c", "alpha")
    wait_until(lambda: read_body_status(realm, post_id, "beta") != "available", 30, interval_seconds=1)
    body_status = read_body_status(realm, post_id, "beta")
    # The second redaction needs a head that covers the first.
    results = [run_cli("message", "redact", realm, event_id, "-c", "beta", check=False) for event_id in own_ids]
    errors = [result.stderr.strip() for result in results if result.returncode]
    wait_until(lambda: not list_stored(ERASED_TEXTS), 45, interval_seconds=1)
    stored_texts = list_stored(ERASED_TEXTS)

    set_budget(members, "")
    wait_until(lambda: read_body_status(realm, post_id, "beta") == "redacted", 30, "the member catches up")
    assert read_body_status(realm, kept_id, "beta") == "available"
    assert "KEPT-VALUE" in run_cli("record", "get", realm, "kept", "-c", "beta").stdout
    return body_status != "available" and not errors and not stored_texts, f"{body_status=} {errors=} {stored_texts=}"


run_case(run_scenario, "no node serves or stores a redacted text, and the member's redactions commit")
