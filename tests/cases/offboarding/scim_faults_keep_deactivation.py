"""No credential works after a deactivation's 200, and a user can sign in after a reactivation's, whatever has failed.

A provider sends seeded requests, one at a time, to one of two instances. At a seeded call to the node, it is killed,
or paused, or that call is delayed. The provider then repeats the request at a third instance. The paused instance and
the delayed call continue up to two requests later. Once, the station is recovered from a backup that lacks the
account. The control has no fault.
"""

import contextlib
import http.client
import json
import os
import random
import signal
import socket
import threading
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    FaultProxy,
    Organization,
    create_archive_table,
    find_files_with,
    log_progress,
    run_comparison_case,
    run_json,
    wait_until,
)
from harness.scenarios.access_support import USER_NAME, Instance, post_console_json, start_scim_server
from harness.scenarios.reports_support import SCIM_TOKEN, USER_SCHEMA, Browser, is_credential_live

SEED = int(os.environ.get("SCIM_FAULT_SEED", "1"))
REQUEST_COUNT, RECOVERY_INDEX = 40, 2
MAX_CALL_COUNT = 24
# The window in which a resumed handler must change nothing.
RESUMPTION_SECONDS = 0.3


class FaultyInstance(Instance):
    def __init__(self, server, name):
        self.proxy = FaultProxy(server.station.nodes[0])
        super().__init__(server, name, [self.proxy.url])
        self.start_server()

    def send_faulty_request(self, method, path, user, fault, call_count):
        """Apply `fault` to the call number `call_count`, and disconnect. Return how the instance continues."""
        is_finished, may_continue, lock = threading.Event(), threading.Event(), threading.Lock()
        calls = iter(range(1, 1 << 30))

        def select_fault(*_):
            with lock:
                if is_finished.is_set() or next(calls) != call_count:
                    return
                if fault != "delay":
                    self.process.send_signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
                is_finished.set()
            may_continue.wait()

        def wait_for_response():
            with contextlib.suppress(OSError, http.client.HTTPException):
                connection.getresponse()
            with lock:
                is_finished.set()

        def continue_instance():
            may_continue.set()
            if fault == "kill":
                self.start_server()
            self.process.send_signal(signal.SIGCONT)
            time.sleep(RESUMPTION_SECONDS)

        connection = http.client.HTTPConnection("127.0.0.1", self.port)
        connection.request(method, f"/scim/v2{path}", json.dumps(user), {"authorization": f"Bearer {SCIM_TOKEN}"})
        client_socket, self.proxy.select_fault = connection.sock, select_fault
        threading.Thread(target=wait_for_response, daemon=True).start()
        is_finished.wait()
        with contextlib.suppress(OSError):
            client_socket.shutdown(socket.SHUT_RDWR)
        return continue_instance


class Credentials:
    """The keys, agents and cookies that the user has got since their last deactivation."""

    def __init__(self, server, realm):
        self.server, self.realm, self.paths, self.browsers = server, realm, [], []

    def sign_in(self, name):
        """Return the key of a new agent, or None if the sign-in is refused."""
        browser, path = Browser(), Path(f"{name}-agent.json")
        if not self.server.log_in(f"{name}-login.json")[0]:
            return None
        browser.open_page(f"{self.server.url}/sign-in")
        public_key = run_json("key", "generate", path)["public_key"]
        terms = {"name": name, "circles": [[self.realm] * 2], "can_write": True, "lifetime_days": 90}
        response = post_console_json(browser, self.server, "/access/agents", public_key=public_key, **terms)
        path.write_text(json.dumps(json.loads(path.read_text()) | response.parse_json()))
        self.paths += [f"{name}-login.json", str(path)]
        self.browsers.append(browser)
        return bytes.fromhex(public_key)

    def list_live_credentials(self):
        statuses = [browser.send_request(f"{self.server.url}/access/session").status for browser in self.browsers]
        return [*filter(is_credential_live, self.paths), *("a cookie" for status in statuses if status != 401)]


def recover_station(organization, instances, archived_key):
    is_archived = lambda: any(it.with_suffix(".manifest").exists() for it in find_files_with("archive", archived_key))
    wait_until(is_archived, 60, "a volume with the last grant")
    organization.restore_backup("station.backup")
    organization.recover_station()
    for instance in instances:
        instance.start_server()


def run_scenario():
    generator, alpha = random.Random(SEED), Organization("alpha", tables=create_archive_table("archive", "1s"))
    server, _ = start_scim_server(alpha)
    instances = [FaultyInstance(server, name) for name in ("first", "second")]
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    path, is_active = server.provision_user(USER_NAME, "dana"), True
    credentials, revoked_credentials = Credentials(server, realm), Credentials(server, realm)
    violations, continuations = [], {}

    for index in range(REQUEST_COUNT):
        if index == RECOVERY_INDEX and not IS_CONTROL:
            for _, continue_instance in [continuations.pop(instance) for instance in list(continuations)]:
                continue_instance()
            recover_station(alpha, [server, *instances], credentials.sign_in("archived"))
            path = server.provision_user(USER_NAME, "dana")
        is_active = index < RECOVERY_INDEX or (is_active if generator.random() < 0.25 else not is_active)
        user = {"schemas": [USER_SCHEMA], "userName": USER_NAME, "externalId": "dana", "displayName": str(index)}
        user["active"] = is_active
        instance, fault = generator.choice(instances), generator.choice(["kill", "pause", "pause", "delay"])
        call_count, delay = generator.randint(1, MAX_CALL_COUNT), generator.randint(0, 2)
        if instance not in continuations and not IS_CONTROL:
            log_progress(f"request {index}, active={is_active}: {fault} at call {call_count}, for {delay} requests")
            continuations[instance] = index + delay, instance.send_faulty_request("PUT", path, user, fault, call_count)
        wait_until(lambda user=user, path=path: server.call_scim("PUT", path, user).status == 200, 60, "status 200")
        if not is_active:
            revoked_credentials, credentials = credentials, Credentials(server, realm)
            violations += [f"{index}: {it} at the answer" for it in revoked_credentials.list_live_credentials()]
        for instance in [instance for instance, (due_index, _) in continuations.items() if due_index <= index]:
            continuations.pop(instance)[1]()

        stored_user = server.call_scim("GET", path).parse_json()
        actual = stored_user["active"], stored_user["displayName"], bool(credentials.sign_in(f"request-{index}"))
        if actual != (is_active, str(index), is_active):
            violations.append(f"{index}: (active, displayName, is_signed_in) is {actual}")
        violations += [f"{index}: {it} is live again" for it in revoked_credentials.list_live_credentials()]
    return [], violations


run_comparison_case(run_scenario)
