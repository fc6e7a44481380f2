"""A SCIM deactivation that completes during `enrolment approve` must leave the user without a live grant. It runs after
the command has read the code's status and before its reservation arrives. In the control it follows the reservation.
"""

import threading

from harness import IS_CONTROL, FaultProxy, Organization, run_case, run_cli, summarize_result
from harness.scenarios.access_support import USER_NAME, start_scim_server
from harness.scenarios.enrolment import Machine


def run_scenario():
    alpha = Organization("alpha")
    server, _ = start_scim_server(alpha)
    machine = Machine("administrator", alpha.nodes[0])
    machine.redeem_code(machine.import_people(USER_NAME)[USER_NAME])
    user_path = server.provision_user("u1234@example.org", "dana", emails=[{"value": USER_NAME, "primary": True}])
    lock, statuses, reservations = threading.Lock(), [], []

    def deactivate_user(path, body):
        with lock:
            is_reservation = bool(body) and path == "/v1/roster"
            if not statuses and (reservations and not is_reservation if IS_CONTROL else is_reservation):
                statuses.append(server.patch_user(user_path, active=False).status)
            reservations.extend([body] * is_reservation)

    proxy = FaultProxy(alpha.nodes[0], deactivate_user)
    approval = run_cli("enrolment", "approve", "-c", "alpha-admin", "--endpoint", proxy.url, check=False)
    assert statuses == [200], (statuses, approval)
    names = machine.list_person_names()
    return USER_NAME not in names, f"the approval gave {summarize_result(approval, 100)}; the live persons are {names}"


run_case(run_scenario, "the deactivated user has no live grant")
