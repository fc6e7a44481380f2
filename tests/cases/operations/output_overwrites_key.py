"""Five commands replace an existing key or credential file that is given as their output, and exit with status 0.

`key generate`, `grant issue`, `station certify`, `station backup` and `audit export` refuse an existing file.
The control gives each command an unused path.
"""

import shutil
from pathlib import Path

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result

EXPECTED = "no command changes an existing key or credential file that its output option names"


def run_scenario():
    alpha, _ = Organization("alpha"), Organization("beta")
    node, config = alpha.nodes[0], ["--config", alpha.nodes[0].directory]
    realm = create_realm("project", "beta", "alpha", is_accepted=False)
    Path("people.csv").write_text("email\nann@example.com\n")
    run_cli("enrolment", "import", "people.csv", "-o", "codes.csv", "-c", "alpha-admin")
    code = Path("codes.csv").read_text().splitlines()[1].split(",")[2]

    def redeem_code(path):
        arguments = ["enrolment", "redeem", code, "-o", path, "--endpoint", node.url]
        run_cli(*arguments, check=False)
        run_cli("enrolment", "approve", "-c", "alpha-admin")
        return run_cli(*arguments, check=False)

    def create_runner(*arguments):
        return lambda path: run_cli(*arguments, path, check=False)

    root_key = "alpha-keys/root.key"
    commands = {
        "station request-key": (root_key, create_runner("station", "request-key", *config, "--output")),
        "consortium request-root": (root_key, create_runner("consortium", "request-root", *config, "--output")),
        "station accept-transfer": (root_key, create_runner("station", "accept-transfer", realm, *config, "--output")),
        "enrolment import": (
            root_key,
            create_runner("enrolment", "import", "people.csv", "-c", "alpha-admin", "--output"),
        ),
        "enrolment redeem": ("alpha-admin.json", redeem_code),
        "key generate": (root_key, create_runner("key", "generate")),
        "grant issue": (root_key, create_runner("grant", "issue", "worker", "-c", "alpha", "--output")),
        "station backup": (root_key, create_runner("station", "backup", *config)),
        "audit export": (root_key, create_runner("audit", "export", "--realm", realm, *config, "--output")),
    }
    overwrites = []
    for index, (name, (source_path, run_command)) in enumerate(commands.items()):
        path = Path(shutil.copy(source_path, f"copy{index}-{Path(source_path).name}"))
        content = path.read_bytes()
        result = run_command(f"unused{index}" if IS_CONTROL else path)
        assert not IS_CONTROL or result.returncode == 0, f"{name}: {summarize_result(result)}"
        if path.read_bytes() != content:
            overwrites.append(f"{name} replaced {Path(source_path).name} with status {result.returncode}")
    return not overwrites, "; ".join(overwrites) or "every file is unchanged"


run_case(run_scenario, EXPECTED)
