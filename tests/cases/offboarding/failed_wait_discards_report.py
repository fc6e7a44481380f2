"""`person offboard --wait` prints what it has done, also if it cannot confirm the delivery of its last revocation.

Trigger: a proxy refuses the second wait. In the control it forwards all requests.
"""

import json

from harness import IS_CONTROL, FaultProxy, Organization, create_realm, run_cli, run_comparison_case

PROBLEM = {"type": "", "title": "", "status": 403, "detail": "by the proxy", "code": "forbidden", "retryable": False}


class RefusingProxy(FaultProxy):
    first_delivery_path = None

    def forward_request(self, method, path, body, headers):
        if path.endswith("/delivery") and not IS_CONTROL:
            self.first_delivery_path = self.first_delivery_path or path
            if path != self.first_delivery_path:
                return 403, json.dumps(PROBLEM).encode()
        return super().forward_request(method, path, body, headers)


def run_scenario():
    alpha = Organization("alpha")
    alpha.add_person("leaver")
    realm = create_realm("project", "alpha", "leaver")
    options = ["--wait", "-c", "alpha-admin", "--endpoint", RefusingProxy(alpha.nodes[0]).url]
    result = run_cli("person", "offboard", "leaver", *options, check=False)
    print(result.stdout, result.stderr)
    return (IS_CONTROL, True), (result.returncode == 0, f"left realm {realm}" in result.stdout)


run_comparison_case(run_scenario)
