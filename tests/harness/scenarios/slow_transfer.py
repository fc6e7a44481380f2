"""A transfer from alpha to beta of a realm with a private circle, while a member keeps posting."""

import itertools
import json
import subprocess
import threading
import time

from harness import (
    build_cli_command,
    create_organization,
    create_realm,
    enable_fault_injection,
    find_files_with,
    find_leader,
    post_filler,
    retry_cli,
    run_cli,
    run_json,
    set_faults,
    start_process,
    wait_until,
)

PRIVATE_MARKER = "PRIVATE-MARKER"
COPY_BYTES_PER_SECOND = 1 << 20


class Writer:
    """Posts as `context` until it is stopped, and records each post's duration."""

    def __init__(self, realm, context):
        self.realm, self.context = realm, context
        self.event_ids, self.durations, self.failures, self.is_stopped = [], [], [], False
        self.thread = threading.Thread(target=self.post_messages, daemon=True)
        self.thread.start()

    def post_messages(self):
        for index in itertools.count():
            if self.is_stopped:
                return
            start_time = time.monotonic()
            result = run_cli("--json", "post", self.realm, f"post {index}", "-c", self.context, check=False)
            self.durations.append(time.monotonic() - start_time)
            if result.returncode:
                self.failures.append(result.stderr)
            else:
                self.event_ids.append(json.loads(result.stdout)["event_id"])
            time.sleep(0.1)

    def stop_posting(self):
        self.is_stopped = True
        self.thread.join()

    def is_log_correct(self):
        """Return whether every post has succeeded, and the log has each once and in order."""
        options = ["--action", "message.post", "--limit", 10000, "-c", self.context]
        events = run_json("events", self.realm, *options)["events"]
        logged_ids = [event["event_id"] for event in events if event["event_id"] in self.event_ids]
        return not self.failures and logged_ids == self.event_ids


class SlowTransfer:
    """Beta is outside the private circle, and receives `COPY_BYTES_PER_SECOND` once the transfer is accepted."""

    def __init__(self, private_mib, former_count=1, next_count=1, next_tables=""):
        self.former_nodes = create_organization("alpha", former_count, prepare_node=enable_fault_injection)
        self.next_nodes = create_organization("beta", next_count, next_tables, enable_fault_injection)
        create_organization("gamma")
        self.realm = create_realm("project", "alpha", "beta", "gamma")
        run_cli("circle", "create", "project/private", "-c", "alpha")
        run_cli("post", "project/private", PRIVATE_MARKER, "-c", "alpha")
        if private_mib:
            post_filler("project/private", "alpha", private_mib << 20)
        self.former_station = self.get_station()
        self.accept_transfer(self.next_nodes)
        self.limit_copy_rate()

    def accept_transfer(self, nodes):
        options = ["--output", "acceptance.json", "--config", nodes[0].directory]
        retry_cli("station", "accept-transfer", self.realm, *options)

    def limit_copy_rate(self, bytes_per_second=COPY_BYTES_PER_SECOND, **faults):
        set_faults(self.next_nodes, link={"ingress_bytes_per_second": bytes_per_second}, **faults)

    def start_transfer(self, *options):
        command = build_cli_command("--json", "realm", "transfer", "acceptance.json", "-c", "alpha", *options)
        self.command = start_process(command, "transfer.log", stdout=subprocess.DEVNULL)

    def wait_for_result(self, timeout_seconds=120):
        """Return "committed", or the command's exit status and error code."""
        status = self.command.wait(timeout_seconds)
        if status == 0:
            return "committed"
        with open("transfer.log") as log:
            error = json.loads(log.readlines()[-1])["error"]
        print(error["message"])
        return f"status {status}: {error['code']}"

    def has_copy(self, node):
        realms = node.get_operator_json("/disk")["realms"]
        return any(item["is_governed"] and item["realm"] == self.realm for item in realms)

    def wait_for_partial_copy(self, nodes=None):
        leader = find_leader(nodes or self.next_nodes)
        wait_until(lambda: self.has_copy(leader) or self.command.poll(), 30, "the copy begins", 0.05)
        assert not self.command.poll(), f"the transfer has ended before its copy: {self.wait_for_result()}"

    def wait_for_deletion(self):
        """Return whether every node of beta deletes its copy, and erases the private message from its ledgers."""

        def has_remains(node):
            directories = (node.data_directory / name for name in ("governed", "mirror"))
            return self.has_copy(node) or any(find_files_with(path, PRIVATE_MARKER) for path in directories)

        return wait_until(lambda: not any(map(has_remains, self.next_nodes)), 90, interval_seconds=1)

    def get_station(self):
        return run_json("realm", "show", self.realm, "-c", "gamma")["settings"]["station"]

    def describe_station(self):
        """Return which station commits the next post."""
        run_cli("post", self.realm, "next post", "-c", "gamma")
        run_cli("events", self.realm, "--newest", "--limit", 1, "-c", "gamma")
        return "former" if self.get_station() == self.former_station else "next"

    def count_absent_bodies(self, nodes=None):
        """Return how many bodies the leader of `nodes`, by default of beta, lacks."""
        options = ["--realm", self.realm, "--bodies", "-o", f"{time.monotonic_ns()}.audit"]
        directory = find_leader(nodes or self.next_nodes).directory
        return run_json("audit", "export", *options, "--config", directory)["omitted_body_count"]

    def retry_transfer(self):
        """Repeat the transfer without faults. Return its result, the station and the number of absent bodies."""
        set_faults(self.former_nodes + self.next_nodes)
        self.start_transfer()
        return self.wait_for_result(), self.describe_station(), self.count_absent_bodies()
