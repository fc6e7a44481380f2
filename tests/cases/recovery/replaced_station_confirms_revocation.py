"""A station that knows of its replacement must confirm no revocation, since its successor lacks it.

Promise: AUTH-2, OPS-6. The node is frozen while the request of `grant revoke` is in transit, and gets it once `doctor`
reports the retired key. The control recovers no successor.
"""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, create_organization, create_realm, get_doctor_line, run_case, run_cli, wait_until
from harness.http_proxies import FaultProxy
from harness.scenarios.replaced_station import recover_successor


def run_scenario():
    (node,), _ = create_organization("alpha"), create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    run_cli("grant", "issue", "worker", "--realm", realm, "-o", "worker.json", "-c", "alpha")
    node.run_command("station", "backup", "alpha.backup")
    is_sent, may_deliver = threading.Event(), threading.Event()

    def hold_revocation(path, _body):
        if path == "/v1/control/events":
            is_sent.set()
            may_deliver.wait()

    options = "-c", "alpha", "--endpoint", FaultProxy(node, hold_revocation).url, "--retry-timeout", "45s"
    with ThreadPoolExecutor() as executor:
        call = executor.submit(run_cli, "grant", "revoke", "worker", *options, check=False)
        try:
            wait_until(is_sent.is_set, 30, "the revocation")
            node.process.send_signal(signal.SIGSTOP)
            present_node = node if IS_CONTROL else recover_successor([node])
            node.process.send_signal(signal.SIGCONT)
            if not IS_CONTROL:
                wait_until(lambda: "retired" in (get_doctor_line(node, "station") or ""), 30, "the retirement")
        finally:
            may_deliver.set()
        is_confirmed = call.result().returncode == 0
    options = "--credential", "worker.json", "--endpoint", present_node.url
    can_post = run_cli("post", realm, "after the revocation", *options, check=False).returncode == 0
    return is_confirmed != can_post, f"the revocation is confirmed: {is_confirmed}; the agent can post: {can_post}"


run_case(run_scenario, "either the revocation is confirmed or the agent can post")
