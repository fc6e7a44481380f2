"""`post --lines` posts the fragments of UTF-16 text that has no byte order mark.

Promise: CLI-6. The control adds the mark.
"""

from pathlib import Path

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_json

EXPECTED = "each input is refused as UTF-16, and only the line with an inner NUL byte is posted"
TEXTS = "first\r\nsecond\r\n", "first\nsecond", "first", "\u4f60\u597d\n\u4e16\u754c\n"
# This text has no NUL byte, and U+4E0A contains the byte LF.
TEXTS += ("\u9996\u9875\u4e0a\u9762",)


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    accepted_inputs = []
    for encoding in "utf-16-le", "utf-16-be":
        for text in TEXTS:
            Path("lines").write_bytes(("\ufeff" * IS_CONTROL + text).encode(encoding))
            result = run_cli("post", "project", "--lines", "--file", "lines", check=False)
            if result.returncode != 2 or "UTF-16" not in result.stderr:
                accepted_inputs.append((encoding, text))
    Path("lines").write_bytes(b"key\0value\n")
    run_cli("post", "project", "--lines", "--file", "lines")
    post_count = len(run_json("events", "project", "--action", "message.post")["events"])
    return post_count == 1 and not accepted_inputs, f"{post_count} posts; accepted: {accepted_inputs}"


run_case(run_scenario, EXPECTED)
