"""A server moves a redeemed code to another address in the roster, and a second administrator approves it.

Promise: AUTH-16. A proxy edits the roster's pages. The control leaves them whole.
"""

import base64
import json

from harness import IS_CONTROL, FaultProxy, create_organization, run_case, run_cli
from harness.scenarios.enrolment import Machine

EMAIL, OTHER_EMAIL = "eve@example.org", "ceo@example.org"


class EditingProxy(FaultProxy):
    def forward_request(self, method, path, body, headers):
        status, content = super().forward_request(method, path, body, headers)
        if IS_CONTROL or not path.startswith("/v1/roster?"):
            return status, content
        page = json.loads(content)
        changes = [base64.b64decode(change).replace(EMAIL.encode(), OTHER_EMAIL.encode()) for change in page["changes"]]
        return status, json.dumps(
            page | {"changes": [base64.b64encode(change).decode() for change in changes]}
        ).encode()


def run_scenario():
    (node,) = create_organization("alpha")
    run_cli("grant", "issue", "second", "--root-key", "alpha-keys/root.key", "-o", "second.json")
    importer = Machine("importer", node)
    importer.redeem_code(importer.import_people(EMAIL)[EMAIL])
    output = Machine("approver", EditingProxy(node), credential_path="second.json").run_json("enrolment", "approve")
    codes = {email: reason["code"] for email, reason in output.get("skipped", {}).items()}
    expected = ([EMAIL], {}) if IS_CONTROL else ([], {OTHER_EMAIL: "invalid_signature"})
    return (output["approved"], codes) == expected, output


run_case(run_scenario, "only an invitation that an administrator has signed is approved")
