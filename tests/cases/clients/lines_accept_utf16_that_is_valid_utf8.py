"""`post --lines` cannot post UTF-16 text without a byte order mark, whose bytes can also be valid UTF-8.

The input names no encoding, so `--encoding` must. The control adds the mark.
"""

from pathlib import Path

from harness import IS_CONTROL, create_organization, run_cli, run_comparison_case, run_json

# Neither encoding has a NUL byte or a byte above 0x7F. U+4E0A contains the byte LF.
TEXT = "\u4f60\u597d\u4e0a\u6d77"


def post_bytes(content, *options):
    Path("lines").write_bytes(content)
    return run_cli("post", "project", "--lines", "--file", "lines", *options, check=False).returncode


def run_scenario():
    create_organization("alpha")
    run_cli("realm", "create", "project")
    statuses = []
    for encoding, label in ("utf-16-le", "utf-16le"), ("utf-16-be", "utf-16be"):
        statuses += [
            post_bytes(("\ufeff" * IS_CONTROL + f"{TEXT}\r\n{TEXT}").encode(encoding), "--encoding", label),
            post_bytes(TEXT.encode(encoding)[:-1], "--encoding", label),
            post_bytes(f"\ufeff{TEXT}".encode(encoding)),
        ]
    texts = [event["content"]["text"] for event in run_json("events", "project", "--action", "message.post")["events"]]
    return ([0, 2, 2] * 2, [TEXT] * 4), (statuses, texts)


run_comparison_case(run_scenario)
