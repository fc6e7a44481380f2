"""A trial restore must change no volume of a station that runs, also after that station's clock has been set back.

The station's clock is 3 minutes ahead during one post, and is then corrected. A trial restore with the station's own
`[archive]` table redacts an archived post. In the control the clock is never ahead.
"""

import shutil
import time

from harness import (
    IS_CONTROL,
    Node,
    create_archive_table,
    create_organization,
    create_realm,
    enable_faketime,
    find_files_with,
    get_doctor_line,
    recover_station,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    set_clock_offset,
    wait_for_manifest,
    wait_until,
)

MARKER = "LIVE-BODY"


def restore_trial(node):
    """Return a second node that has recovered from the backup of `node`."""
    trial = Node("trial")
    shutil.copytree(node.directory, trial.directory, ignore=shutil.ignore_patterns("data"))
    configuration = (trial.directory / "node.toml").read_text()
    for port, trial_port in (node.peer_port, trial.peer_port), (node.client_port, trial.client_port):
        configuration = configuration.replace(f":{port}", f":{trial_port}")
    (trial.directory / "node.toml").write_text(configuration)
    trial.run_command("station", "restore", "alpha.backup")
    trial.start_server()
    recover_station(trial, "alpha")
    return trial


def run_scenario():
    tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    (node,) = create_organization("alpha", tables=tables, prepare_node=enable_faketime)
    realm = create_realm("project", "alpha")
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    wait_for_manifest(MARKER)
    node.run_command("station", "backup", "alpha.backup")

    # libfaketime reads the offset once per second.
    set_clock_offset(node, "+0" if IS_CONTROL else "+3m")
    time.sleep(2)
    run_cli("post", realm, "with the wrong clock", "-c", "alpha")
    set_clock_offset(node, "+0")
    time.sleep(2)

    trial = restore_trial(node)
    retry_cli("message", "redact", realm, event_id, "-c", "alpha", "--endpoint", trial.url)
    is_erased = wait_until(lambda: not find_files_with("archive", MARKER), 25)
    post_status = run_cli(
        "post", realm, "after the trial", "-c", "alpha", "--retry-timeout", "5s", check=False
    ).returncode
    return not is_erased and post_status == 0, (
        f"the body is erased: {is_erased}; a post at the station exits with status {post_status}; "
        f"the trial's doctor: {get_doctor_line(trial, 'archive')}; the station's: {get_doctor_line(node, 'archive')}"
    )


run_case(run_scenario, "the archive keeps the body, and the station commits")
