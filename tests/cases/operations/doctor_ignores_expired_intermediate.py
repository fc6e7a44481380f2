"""`doctor` reads only the first certificate of `tls.certificate_file`, and misses the expiry of an intermediate.

The intermediate has expired, so clients refuse the node. In the control it lasts 90 days.
"""

import time
from pathlib import Path

from harness import (
    AUTHORITY_EXTENSIONS,
    IS_CONTROL,
    Organization,
    create_authority,
    enable_tls,
    issue_certificate,
    publish_client_url,
    run_case,
    run_cli,
    summarize_result,
)

EXPECTED = "if clients refuse the node's certificate chain as expired, doctor warns or fails"


def run_scenario():
    (node,) = Organization("alpha").nodes
    create_authority("own")
    issue_certificate("intermediate", "own", AUTHORITY_EXTENSIONS, day_count=90 if IS_CONTROL else 0)
    issue_certificate("node", "intermediate")
    Path("node.pem").write_text(Path("node.pem").read_text() + Path("intermediate.pem").read_text())
    enable_tls(node, "node")
    publish_client_url(node, 0, node.url)
    time.sleep(2)
    read = run_cli(
        "realm",
        "list",
        "--endpoint",
        node.url,
        "--ca-certificate",
        "own.pem",
        "--retry-timeout",
        "1s",
        "-c",
        "alpha",
        check=False,
    )
    doctor = node.run_command("doctor", check=False)
    lines = [line for line in doctor.stdout.splitlines() if line.split()[1:2] == ["tls"] and not line.startswith("ok")]
    actual = f"a client exited with {summarize_result(read)}; doctor exited with status {doctor.returncode} with these TLS findings: {lines}"
    return read.returncode == 0 or bool(lines), actual


run_case(run_scenario, EXPECTED)
