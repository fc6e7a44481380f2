"""An unused address that a thief of `keys.json` has given to a person must be free again after `replace-key`.

Promise: ACC-16. The thief runs an instance with a copy of the file, and renames a user. In the control they do not.
"""

import datetime

from harness import IS_CONTROL, Organization, run_case, summarize_result
from harness.scenarios.access_support import USER_NAME, Instance, start_scim_server
from harness.scenarios.enrolment import Machine

UNUSED_ADDRESS = "next.director@example.org"


def run_scenario():
    alpha = Organization("alpha")
    server, _ = start_scim_server(alpha)
    path = server.provision_user(USER_NAME, "dana")
    assert server.log_in()[0]
    server.stop_server()
    stolen_since = datetime.datetime.now(datetime.UTC).isoformat()
    thief = Instance(server, "thief")
    thief.start_server()
    if not IS_CONTROL:
        assert thief.patch_user(path, userName=UNUSED_ADDRESS).status == 200
    thief.stop_server()
    server.run_command("replace-key", "--stolen-since", stolen_since)
    server.start_server()
    assert server.log_in()[0]
    machine = Machine("administrator", alpha.nodes[0])
    codes = machine.import_people(UNUSED_ADDRESS)
    if codes:
        machine.redeem_code(codes[UNUSED_ADDRESS])
    approval = machine.run_command("enrolment", "approve", check=False)
    status = machine.list_statuses().get(UNUSED_ADDRESS)
    return bool(codes) and status == "approved", f"codes for {list(codes)}; {status=}; {summarize_result(approval)}"


run_case(run_scenario, "an administrator enrols a new person with the address")
