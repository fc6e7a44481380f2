"""The access server keeps the accounts, sessions, codes and tokens that 6391ee76 has written, and the reverse.

That release also replaces the key once. A repetition of its command by this build must not discard the accounts that
it has copied. The control runs only this build.
"""

import datetime

from harness import BINARY_6391EE76, IS_CONTROL, Organization, run_comparison_case, run_json
from harness.scenarios.access_support import (
    USER_NAME,
    HostedAgent,
    get_error_code,
    post_console_json,
    start_scim_server,
)
from harness.scenarios.reports_support import Browser, is_credential_live, post_form


def use_state_of_other_build(server, writer_binary, reader_binary, name):
    """Return the results of what `reader_binary` does with the state of `writer_binary`."""
    server.start_server(binary=writer_binary)
    path = server.provision_user(USER_NAME, "dana")
    person = server.log_in(f"{name}.json")[0]
    realm = run_json("realm", "create", name, "-c", "alpha", "--credential", f"{name}.json")["realm"]
    agent, browser = HostedAgent(server, f"{realm}/{realm}"), Browser()
    assert agent.refresh_tokens().status == 200
    _, code_fields = server.authorize_client(agent.client_id, f"{realm}/{realm}", browser)
    public_key = run_json("key", "generate", f"{name}-browser.json")["public_key"]
    assert post_console_json(browser, server, "/access/keys", public_key=public_key).status == 200

    server.start_server(binary=reader_binary)
    return {
        "is_same_person": server.log_in("later.json")[0] == person,
        "refresh": agent.refresh_tokens().status,
        "call": get_error_code(agent.call_tool("list")),
        "code": post_form(f"{server.url}/token", code_fields).status,
        "session": browser.send_request(f"{server.url}/access/session").status,
        "sign-out": post_console_json(browser, server, "/access/sign-out").status,
        "is_browser_key_live": public_key in str(run_json("grant", "list", "-c", "alpha-admin")),
        "deletion": server.call_scim("DELETE", path).status,
        "is_login_live": is_credential_live(f"{name}.json"),
    }


def run_scenario():
    old_binary = None if IS_CONTROL else BINARY_6391EE76
    server, _ = start_scim_server(Organization("alpha"), "[mcp]\n")
    expected = {"is_same_person": True, "refresh": 200, "call": None, "code": 200, "session": 200, "sign-out": 200}
    expected |= {"is_browser_key_live": False, "deletion": 204, "is_login_live": False}
    results = [
        use_state_of_other_build(server, old_binary, None, "upgrade"),
        use_state_of_other_build(server, None, old_binary, "downgrade"),
    ]

    server.provision_user(USER_NAME, "dana")
    person = server.log_in()
    server.stop_server()
    replacement = ["replace-key", "--stolen-since", datetime.datetime.now(datetime.UTC).isoformat()]
    server.run_command(*replacement, binary=old_binary)
    server.run_command(*replacement, check=False)
    server.start_server()
    return [expected, expected, person], [*results, server.log_in()]


run_comparison_case(run_scenario)
