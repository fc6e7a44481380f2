"""A delayed rename of a linked person's hosting grant does not undo a later one that the provider had to repeat.

Promise: docs/access.md, "A request continues after its client has left". Each of two instances is killed while its
rename is in transit. The second rename restores the first name. In the control the first rename is never delivered.
"""

import contextlib
import http.client
import threading

from harness import IS_CONTROL, FaultProxy, Organization, add_person, run_comparison_case, run_json, wait_until
from harness.scenarios.access_support import USER_NAME, Instance, start_scim_server


def interrupt_rename(server, instance_name, path, user_name):
    """Return the proxy that holds the undelivered rename."""
    select_fault = lambda request_path, _: "delay_request" if request_path == "/v1/grant-renames" else None
    proxy = FaultProxy(server.station.nodes[0], select_fault)
    instance = Instance(server, instance_name, [proxy.url])
    instance.start_server()

    def send_request():
        with contextlib.suppress(OSError, http.client.HTTPException):
            instance.patch_user(path, userName=user_name)

    sender = threading.Thread(target=send_request)
    sender.start()
    wait_until(lambda: proxy.delayed_requests, 60, "the rename of the hosting grant", 0.02)
    instance.process.kill()
    sender.join()
    return proxy


def run_scenario():
    alpha = Organization("alpha")
    add_person("dana", "alpha", alpha.nodes, person_name=USER_NAME)
    server, _ = start_scim_server(alpha)
    path = server.provision_user(USER_NAME, "dana")
    server.run_command("link", USER_NAME)

    proxy = interrupt_rename(server, "first", path, "dana.reed@example.org")
    interrupt_rename(server, "second", path, USER_NAME)
    assert server.patch_user(path, userName=USER_NAME).status == 200
    if not IS_CONTROL:
        proxy.deliver_delayed_requests()
    grants = run_json("grant", "list", "-c", "alpha-admin")["grants"]
    return [USER_NAME] * 2, [grant["name"] for grant in grants if grant["name"].startswith("dana")]


run_comparison_case(run_scenario)
