"""Each operator command of the access server can be killed after any write, and repeated.

`init`, `link` and `replace-key` are each killed after their first write has committed, then after their second, and so
on until one run ends by itself. The replacement is then repeated: at once, in another instance's directory, and after
a further account. The control kills nothing and repeats nothing.
"""

import datetime
import itertools
import subprocess
import time

from harness import IS_CONTROL, FaultProxy, Organization, build_cli_command, run_comparison_case, run_json
from harness.scenarios.access_support import USER_NAME, Instance, start_scim_server
from harness.scenarios.reports_support import build_claims, is_credential_live

LINKED_NAME = "lee@example.org"


def run_killed_commands(server, *arguments):
    """Run the command with a kill after each write in turn, until it makes fewer writes."""
    path = server.directory / "access-server.toml"
    configuration, node = path.read_text(), server.station.nodes[0]
    options = ["--config", server.directory, "--root-key", server.station.root_key_path]

    class KillingProxy(FaultProxy):
        def forward_request(self, method, path, body, headers):
            response = super().forward_request(method, path, body, headers)
            if path in ("/v1/batch", "/v1/control/events"):
                self.remaining_count -= 1
                if self.remaining_count == 0 and not IS_CONTROL:
                    self.process.kill()
            return response

    for write_count in itertools.count(1):
        proxy = KillingProxy(node)
        proxy.remaining_count = write_count
        path.write_text(configuration.replace(node.url, proxy.url))
        proxy.process = subprocess.Popen(build_cli_command("access-server", *arguments, *options))
        status = proxy.process.wait(120)
        if status >= 0:
            path.write_text(configuration)
            return status


def count_server_grants():
    return sum(grant["name"] == "access-server" for grant in run_json("grant", "list", "-c", "alpha-admin")["grants"])


def run_scenario():
    alpha = Organization("alpha")
    server, provider = start_scim_server(alpha)
    server.stop_server()
    grant_count = count_server_grants()
    (server.directory / "keys.json").unlink()
    actual = {"init": run_killed_commands(server, "init"), "grants of init": count_server_grants() - grant_count}

    def log_in_users(*names):
        server.start_server()
        persons = []
        for name in names:
            provider.claims = build_claims(name)
            persons.append(server.log_in(f"{name}-login.json"))
        server.stop_server()
        return persons

    linked_person = alpha.add_person(LINKED_NAME).split("@")[0]
    server.start_server()
    server.provision_user(USER_NAME, "dana")
    server.provision_user(LINKED_NAME, "lee")
    actual["link"] = run_killed_commands(server, "link", LINKED_NAME)
    persons = [(log_in_users("dana", "lee")[0][0], None), (linked_person, None)]
    other_instance = Instance(server, "other")
    time.sleep(0.01)
    replacement = ["replace-key", "--stolen-since", datetime.datetime.now(datetime.UTC).isoformat()]
    actual["replace-key"] = run_killed_commands(server, *replacement)
    actual["live logins"] = list(filter(is_credential_live, ["dana-login.json", "lee-login.json"]))
    expected = {"init": 0, "grants of init": grant_count, "link": 0, "replace-key": 0, "live logins": []}

    if not IS_CONTROL:
        actual["repetition"] = server.run_command(*replacement, check=False).returncode
        actual["in another directory"] = other_instance.run_command(*replacement, check=False).stderr
        actual["in another directory"] = "has been replaced" in actual["in another directory"]
        server.start_server()
        server.provision_user("kim@example.org", "kim")
        persons += log_in_users("kim")
        actual["later repetition"] = "nothing is revoked" in server.run_command(*replacement, check=False).stderr
        expected |= {"repetition": 0, "in another directory": True, "later repetition": True}
    actual["persons"] = log_in_users(*["dana", "lee", "kim"][: len(persons)])
    actual["grants of all servers"] = count_server_grants()
    return expected | {"persons": persons, "grants of all servers": 2 * grant_count}, actual


run_comparison_case(run_scenario)
