"""`post --lines` posts UTF-16 text without a byte order mark if its bytes are also valid UTF-8.

Promise: CLI-6. The control adds the mark.
"""

from pathlib import Path

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_json

# Neither encoding has a NUL byte or a byte above 0x7F. U+4E0A contains the byte LF.
TEXT = "\u4f60\u597d\u4e0a\u6d77"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    statuses = {}
    for encoding in "utf-16-le", "utf-16-be":
        Path("lines").write_bytes(("\ufeff" * IS_CONTROL + TEXT).encode(encoding))
        statuses[encoding] = run_cli("post", "project", "--lines", "--file", "lines", check=False).returncode
    post_count = len(run_json("events", "project", "--action", "message.post")["events"])
    return post_count == 0 and set(statuses.values()) == {2}, f"{post_count} posts; exit statuses: {statuses}"


run_case(run_scenario, "each input is refused, and nothing is posted")
