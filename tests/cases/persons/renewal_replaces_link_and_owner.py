"""`grant renew FILE` exits with status 0 while the agent's credential expires.

1. FILE is a symbolic link to the agent's file. The link is replaced, and its target keeps the old grant.
2. Only when run as root: FILE belongs to the agent's user. The new file belongs to root with mode 0600.
The control renews a regular file of the issuer's own user.
"""

import os
import time
from pathlib import Path

from harness import IS_CONTROL, WORK_DIRECTORY, Organization, create_realm, run_case, run_cli, summarize_result

AGENT_USER_ID = 65534
EXPECTED = "after a renewal that exits with status 0, the agent can post once its first grant has expired"


def run_scenario():
    alpha = Organization("alpha")
    run_cli("context", "use", "alpha")
    realm = create_realm("project", "alpha")
    WORK_DIRECTORY.chmod(0o711)
    Path("agents").mkdir(mode=0o755)
    cases = {"link": {}, **({"owner": {"user": AGENT_USER_ID}} if os.getuid() == 0 else {})}
    statuses = {}
    for name in cases:
        path = renewed_path = Path(f"agents/{name}.json")
        run_cli("grant", "issue", name, "--realm", realm, "--lifetime", "4s", "-o", path)
        if IS_CONTROL:
            cases[name] = {}
        elif name == "link":
            (renewed_path := Path("worker.json")).symlink_to(path)
        else:
            os.chown(path, AGENT_USER_ID, AGENT_USER_ID)
        agent = ["post", realm, "hello", "--credential", path, "--endpoint", alpha.nodes[0].url]
        cases[name] = lambda agent=agent, options=cases[name], **more: run_cli(
            *agent, env={"REALMLOG_HOME": "agents"}, **options, **more
        )
        cases[name]()
        statuses[name] = run_cli("grant", "renew", renewed_path, "--lifetime", "1h", check=False).returncode
    time.sleep(6)
    results = {name: post_message(check=False) for name, post_message in cases.items()}
    actual = "; ".join(
        f"{name}: renew exited with status {statuses[name]}, and the agent's post with {summarize_result(result)}"
        for name, result in results.items()
    )
    return all(statuses[name] != 0 or result.returncode == 0 for name, result in results.items()), actual


run_case(run_scenario, EXPECTED)
