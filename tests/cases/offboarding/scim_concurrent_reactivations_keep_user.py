"""Of two concurrent reactivations, the one that fails must not revoke the user whom the other has restored.

The first waits before it stores the account, and the second before its first control event. They continue in that
order. In the control the first completes before the second starts.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, FaultProxy, Organization, run_comparison_case, wait_until
from harness.scenarios.access_support import USER_NAME, Instance, start_scim_server


class PausingInstance(Instance):
    """Waits for `may_continue` at the last of `paths`, which it must request in that order."""

    def __init__(self, server, name):
        self.paths, self.is_waiting, self.may_continue = [], threading.Event(), threading.Event()
        super().__init__(server, name, [FaultProxy(server.station.nodes[0], self.select_fault).url])
        self.start_server()

    def select_fault(self, path, _):
        if self.paths[:1] == [path] and self.paths.pop(0) and not self.paths:
            self.is_waiting.set()
            self.may_continue.wait()


def run_scenario():
    server, _ = start_scim_server(Organization("alpha"))
    path = server.provision_user(USER_NAME, "dana")
    assert server.patch_user(path, active=False).status == 200
    instances = [PausingInstance(server, name) for name in ("first", "second")]
    pause_paths = [["/v1/control/events", "/v1/batch"], ["/v1/control/events"]]
    with ThreadPoolExecutor() as executor:
        futures, statuses = [], []
        for instance, paths in zip(instances, pause_paths, strict=True):
            instance.paths = [] if IS_CONTROL else paths
            futures.append(executor.submit(instance.patch_user, path, active=True))
            wait_until(lambda it=instance: it.is_waiting.is_set() or futures[-1].done(), 30, "the request", 0.02)
        for instance, future in zip(instances, futures, strict=True):
            instance.may_continue.set()
            statuses.append(future.result().status)
    (user,) = server.call_scim("GET", "/Users").parse_json()["Resources"]
    return (True, True, None), (200 in statuses, user["active"], server.log_in()[1])


run_comparison_case(run_scenario)
