"""The scenario in which a station returns after a recovery on another server has replaced it."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import (
    IS_CONTROL,
    Node,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    recover_station,
    run_cli,
    run_comparison_case,
    run_json,
    start_servers,
    stop_servers,
    wait_for_manifest,
    wait_until,
)

MARKER = "ARCHIVED-BODY"
# A node takes a shorter pause for a delay of its scheduler.
MIN_PAUSE_SECONDS = 3


def read_object(name):
    return next((path.read_bytes() for path in Path("archive").rglob(name)), None)


def recover_successor(nodes):
    """Recover `alpha.backup` on one new node that replaces `nodes`, and return it."""
    successor, node = Node("successor"), nodes[0]
    shutil.copytree(node.directory, successor.directory, ignore=shutil.ignore_patterns("data"))
    configuration = (successor.directory / "node.toml").read_text()
    for port, new_port in (node.peer_port, successor.peer_port), (node.client_port, successor.client_port):
        configuration = configuration.replace(f":{port}", f":{new_port}")
    (successor.directory / "node.toml").write_text(configuration)
    successor.run_command("station", "restore", "alpha.backup")
    successor.start_server()
    for index in range(1, len(nodes)):
        successor.retry_command("node", "remove", index)
    addresses = ["--peer-address", f"127.0.0.1:{successor.peer_port}", "--client-url", successor.url]
    successor.retry_command("node", "set-address", 0, *addresses)
    recover_station(successor, "alpha")
    return successor


def start_successor(nodes):
    """Return once a successor of `nodes` has written a volume, the sites and the lease."""
    successor = recover_successor(nodes)
    former_sites, former_lease = read_object("sites"), read_object("lease")
    successor.retry_command("archive", "take-over")

    def has_written_objects():
        has_volume = any(not path.name.startswith("0.0-") for path in Path("archive").rglob("*.manifest"))
        return has_volume and read_object("sites") != former_sites and read_object("lease") != former_lease

    wait_until(has_written_objects, 60, "the successor's objects")


def run_replaced_station_case(node_count, is_paused):
    def run_scenario():
        tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
        nodes = create_organization("alpha", node_count, tables)
        realm = create_realm("project", "alpha")
        event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
        wait_for_manifest(MARKER)
        wait_until(lambda: read_object("sites") and read_object("lease"), 30, "the sites and the lease")
        nodes[0].run_command("station", "backup", "alpha.backup")
        if is_paused:
            for node in nodes:
                node.process.send_signal(signal.SIGSTOP)
        else:
            stop_servers(nodes, signal.SIGKILL)
        if not IS_CONTROL:
            start_successor(nodes)
        sites = read_object("sites")
        if is_paused:
            for node in nodes:
                node.process.send_signal(signal.SIGCONT)
        else:
            start_servers(nodes)

        run_cli("message", "redact", realm, event_id, "-c", "alpha", "--retry-timeout", "5s", check=False)
        is_halted = lambda: any("halting" in node.read_log() for node in nodes)
        is_erased = lambda: not find_files_with("archive", MARKER)
        wait_until(lambda: is_halted() or is_erased(), 60)
        expected = {"is_halted": not IS_CONTROL, "is_erased": IS_CONTROL, "has_same_sites": True}
        has_same_sites = IS_CONTROL or read_object("sites") == sites
        return expected, {"is_halted": is_halted(), "is_erased": is_erased(), "has_same_sites": has_same_sites}

    run_comparison_case(run_scenario)


def run_first_request_case(has_archive, is_paused):
    """The replaced node's first requests wait at its socket or follow its start. It reaches a partner or its archive."""

    def run_scenario():
        tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s") if has_archive else ""
        (node,) = create_organization("alpha", tables=tables)
        # This member shares no realm, so no link to it is maintained.
        if not has_archive:
            create_organization("beta")
        realm = create_realm("project", "alpha")
        if has_archive:
            run_cli("post", realm, MARKER, "-c", "alpha")
            wait_for_manifest(MARKER)
            wait_until(lambda: read_object("sites") and read_object("lease"), 30, "the sites and the lease")
        node.run_command("station", "backup", "alpha.backup")
        if is_paused:
            node.process.send_signal(signal.SIGSTOP)
        else:
            node.kill_server()
        if not IS_CONTROL:
            (start_successor if has_archive else recover_successor)([node])
        commands = ("post", realm, "at the replaced station"), ("events", realm)
        options = "-c", "alpha", "--retry-timeout", "60s" if IS_CONTROL else "10s"
        with ThreadPoolExecutor() as executor:
            calls = [executor.submit(run_cli, *command, *options, check=False) for command in commands]
            if is_paused:
                time.sleep(MIN_PAUSE_SECONDS)
                node.process.send_signal(signal.SIGCONT)
            else:
                node.start_server()
            return [IS_CONTROL] * len(calls), [call.result().returncode == 0 for call in calls]

    run_comparison_case(run_scenario)
