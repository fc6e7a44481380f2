"""`audit prove --body` and `audit verify` print a record's body in its Borsh encoding.

Promise: audit.md, "One event". The control proves a message.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_json

EXPECTED = "both commands print the key and the value without length prefixes"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    realm_id = run_json("realm", "create", "project")["realm"]
    command = ["post", "project"] if IS_CONTROL else ["record", "put", "project", "task"]
    event_id = run_json(*command, "done")["event_id"]
    outputs = [
        run_cli("audit", "prove", event_id, "--realm", realm_id, "--body", "-o", "event.proof").stdout,
        run_cli("audit", "verify", "event.proof", "--realm", realm_id).stdout,
    ]
    suffix = "body done" if IS_CONTROL else "stated key task value done"
    texts = [" ".join(output.replace(":", "").split()) for output in outputs]
    return all(text.endswith(suffix) for text in texts), [text[-60:] for text in texts]


run_case(run_scenario, EXPECTED)
