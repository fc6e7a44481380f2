"""In a file with CRLF line ends, as Excel and directory exports write, each import error names the line before.

The message ends with "correct or delete the row", so it directs the administrator to a valid person's row. The control
has LF line ends.
"""

from pathlib import Path

from harness import IS_CONTROL, run_case, run_cli

ROWS = ["userPrincipalName,displayName,mail", "ada@example.org,Ada Quill,ada@example.org", "sync@example.org,Sync,"]


def run_scenario():
    line_end = "\n" if IS_CONTROL else "\r\n"
    Path("people.csv").write_bytes((line_end.join(ROWS) + line_end).encode())
    result = run_cli("enrolment", "import", "people.csv", "--dry-run", check=False)
    return "line 3:" in result.stderr, result.stderr.strip()


run_case(run_scenario, "the message names line 3, which has no address")
