"""`grant revoke --single-grant` ends one key (docs/cli.md), also after `grant move --output-directory`.

The key's holder has installed the moved bundle, and the issuer revokes the grant in that credential file. The issuer
then repeats `grant move`, as for a circle that was copied later. In the control the grant is revoked without a move.
"""

from pathlib import Path

from harness import IS_CONTROL, run_cli, run_comparison_case, run_json
from harness.scenarios.lost_station import Project, read_error_code


def move_grants(output_directory):
    run_cli("grant", "move", "project", "--output-directory", output_directory, "-c", "gamma")
    for path in Path(output_directory).glob("*.bundle"):
        run_cli("key", "install", "remote.json", path)


def run_scenario():
    project = Project()
    run_cli("key", "generate", "remote.json")
    public_key = run_json("key", "show", "remote.json")["public_key"]
    options = ("--output", "remote.bundle", "--public-key", public_key, "--circle", "project", "-c", "gamma")
    run_cli("grant", "issue", "remote", *options)
    run_cli("key", "install", "remote.json", "remote.bundle")
    Path("leaked.json").write_text(Path("remote.json").read_text())
    project.stop_station()
    successor = project.continue_realm()
    run_cli("realm", "accept", "project", "-c", "gamma")
    if not IS_CONTROL:
        move_grants("first")

    as_agent = lambda path: ("--credential", path, "-c", "gamma")
    grant_id = run_json("whoami", *as_agent("remote.json"))["grant_id"]
    run_cli("grant", "revoke", grant_id, "--single-grant", "-c", "gamma")
    actual = {"reads the old realm": read_error_code("events", project.realm, *as_agent("leaked.json")) is None}
    move_grants("second")
    actual["posts after the repetition"] = read_error_code("post", successor, "text", *as_agent("remote.json")) is None
    return dict.fromkeys(actual, False), actual


run_comparison_case(run_scenario)
