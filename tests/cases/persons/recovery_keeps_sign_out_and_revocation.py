"""A sign-out and `POST /revoke` revoke their keys, also if a recovery has kept the grants and lost the server's records.

The archive has the grants after one round, and the records only after `min_local_history`. A browser without a key has
signed out before the loss. In the control the backup has everything.
"""

import json

from harness import (
    IS_CONTROL,
    Organization,
    create_archive_table,
    find_files_with,
    run_comparison_case,
    run_json,
    wait_until,
)
from harness.scenarios.access_support import HostedAgent, post_console_json
from harness.scenarios.reports_support import Browser, post_form, start_mcp_server


def list_grants():
    return run_json("grant", "list", "-c", "alpha-admin")["grants"]


def run_scenario():
    alpha = Organization("alpha", tables=create_archive_table("archive", "1s"))
    server, circle = start_mcp_server(alpha)
    back_up_station = lambda: alpha.nodes[0].run_command("station", "backup", "station.backup")
    if not IS_CONTROL:
        back_up_station()
    signed_out, signed_in = Browser(), Browser()
    for browser in signed_out, signed_in:
        browser.open_page(f"{server.url}/sign-in")
    assert post_console_json(signed_out, server, "/access/sign-out").status == 200
    agent, public_key = HostedAgent(server, circle), run_json("key", "generate", "browser.json")["public_key"]
    assert post_console_json(signed_in, server, "/access/keys", public_key=public_key).status == 200
    if IS_CONTROL:
        back_up_station()
    list_volumes = lambda: find_files_with("archive", bytes.fromhex(public_key))
    wait_until(lambda: any(it.with_suffix(".manifest").exists() for it in list_volumes()), 60, "the key's volume")
    alpha.restore_backup("station.backup")
    alpha.recover_station()
    server.start_server()

    list_live_names = lambda: [name for name in (public_key, "mcp:Host") if name in json.dumps(list_grants())]
    assert len(list_live_names()) == 2
    statuses = [
        signed_out.send_request(f"{server.url}/access/session").status,
        post_console_json(signed_in, server, "/access/sign-out").status,
        post_form(f"{server.url}/revoke", {"token": agent.tokens["refresh_token"]}).status,
    ]
    return ([401, 200, 200], []), (statuses, list_live_names())


run_comparison_case(run_scenario)
