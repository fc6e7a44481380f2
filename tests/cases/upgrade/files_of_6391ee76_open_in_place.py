"""The data directories and the access server of commit 6391ee76 keep every promise that they held, one hour later."""

from pathlib import Path
from urllib.parse import urlsplit

from harness import open_fixture, retry_cli, run_case, run_cli, run_json, wait_until
from harness.fixtures import set_fixture_clock
from harness.ports import candidate_ports
from harness.scenarios.access_support import HostedAgent
from harness.scenarios.reports_support import AccessServer, Provider, is_credential_live
from harness.scenarios.stored_answers import describe_realm, is_successful
from harness.scenarios.stored_transactions import set_provider_user, submit_payment


class StoredAccessServer(AccessServer):
    def __init__(self, station, port):
        self.station, self.directory, self.process = station, Path("access"), None
        self.port, self.log_path, self.url = port, Path("access.log"), f"http://127.0.0.1:{port}"


class StoredAgent(HostedAgent):
    def __init__(self, server, client_id, tokens):
        self.server, self.client_id, self.tokens = server, client_id, tokens


def check_realm(fixture):
    realm, task = fixture.realm, fixture.task
    for context in ("alpha", "beta"):
        retry_cli("events", realm, "-c", context, timeout_seconds=60)
        yield f"the answers of {context}", wait_until(lambda: describe_realm(realm, context) == fixture.answers, 20)
        lost_page = run_cli("events", realm, "--after", fixture.lost_cursor, "-c", context, check=False)
        yield f"the succession at {context}", "invalid_cursor" in lost_page.stderr
    yield "the repeated payment's commit", submit_payment(realm)["commit_number"] == fixture.payment["commit_number"]
    yield "the idempotency key", describe_realm(realm, "alpha") == fixture.answers
    put = run_cli("record", "put", realm, "protected", "by alpha", "--expect", "any", "-c", "alpha", check=False)
    yield "the policy", "not_author" in put.stderr
    yield "the hold", run_json("task", "claim-next", realm, "--prefix", "task/", "-c", "alpha")["key"] == "task/2"
    yield "the claim", is_successful("task", "complete", realm, "task/1", task["claim"], "-c", "beta")


def check_access_server(fixture, unix_seconds):
    access = fixture.access
    # The configured issuer has the provider's port.
    candidate_ports.append(urlsplit(access["provider_url"]).port)
    provider, server = Provider(), StoredAccessServer(fixture.alpha, access["port"])
    server.start_server()
    agent = StoredAgent(server, access["client_id"], access["tokens"])
    yield "the refresh token", agent.refresh_tokens().status == 200
    yield "the hosted agent", server.call_mcp(agent.tokens["access_token"]).status == 200
    for name, is_active in (("dana", True), ("erik", False)):
        user = server.call_scim("GET", access["user_paths"][name]).parse_json()
        yield f"the account of {name}", user["active"] == is_active
        yield f"the credential of {name}", is_credential_live(f"{name}.json") == is_active
        set_provider_user(provider, name, unix_seconds)
        expected_person = access["persons"][name] if is_active else None
        yield f"the sign-in of {name}", server.log_in(f"new-{name}.json")[0] == expected_person


def run_scenario():
    fixture = open_fixture("transactions_6391ee76")
    unix_seconds = set_fixture_clock(3600)  # This needs libfaketime.
    fixture.alpha.start_servers()
    fixture.beta.start_servers()
    checks = [*check_realm(fixture), *check_access_server(fixture, unix_seconds)]
    failed_checks = [name for name, has_passed in checks if not has_passed]
    return not failed_checks, f"{failed_checks=}"


run_case(run_scenario, "no check fails")
