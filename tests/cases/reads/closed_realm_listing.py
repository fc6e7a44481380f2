"""In a closed realm, a record listing ends early without an error once the last record of a page has been erased.

The `next` token names that record's put. Without its body the node sorts it behind all keys.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_json

RECORD_COUNT, PAGE_SIZE = 12, 4


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("context", "use", "alpha")
    run_cli("realm", "create", "project")
    keys = [f"customer-{index:02}" for index in range(RECORD_COUNT)]
    for key in keys:
        run_cli("record", "put", "project", key, "personal data")
    run_cli("realm", "close", "project")
    listed_keys, options = [], []
    for _ in range(RECORD_COUNT):
        page = run_json("record", "list", "project", "--limit", PAGE_SIZE, *options)
        page_keys = [record["key"] for record in page["records"] if record["key"] is not None]
        listed_keys += page_keys
        for key in page_keys[:-1] if IS_CONTROL else page_keys:
            run_cli("record", "erase", "project", key)
        if page["next"] is None:
            break
        options = ["--after", page["next"]]
    missing_keys = [key for key in keys if key not in listed_keys]
    readable_count = sum(run_cli("record", "get", "project", key, check=False).returncode == 0 for key in missing_keys)
    return not missing_keys, (
        f"the listing ended with next = null after {len(listed_keys)} keys; "
        f"{len(missing_keys)} were never listed, and `record get` still reads {readable_count} of them"
    )


run_case(
    run_scenario, f"a loop that lists a page and erases its records sees all {RECORD_COUNT} keys, or gets an error"
)
