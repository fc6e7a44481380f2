"""`forward` must deliver again after its connection to an HTTPS webhook has become silent, if new connections work.

The webhook is behind nginx, which offers HTTP/2. In the control it offers only HTTP/1.1.
"""

import json
from pathlib import Path

from harness import (
    IS_CONTROL,
    WORK_DIRECTORY,
    allocate_port,
    build_cli_command,
    create_authority,
    create_organization,
    create_realm,
    issue_certificate,
    run_case,
    run_json,
    start_process,
    wait_until,
)
from harness.load_balancers import wait_for_listener
from harness.scenarios.reports_support import start_http_server, write_webhook_secret
from harness.tcp_relay import TcpRelay

# The first attempt has a timeout of 30 s.
DELIVERY_TIMEOUT_SECONDS = 120


def start_tls_nginx(upstream_url):
    """Return its port."""
    port = allocate_port()
    paths = "".join(f"{kind}_temp_path {kind}-temp;" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    Path("nginx.conf").write_text(
        f"daemon off; master_process off; pid nginx.pid; events {{}} http {{ access_log off; {paths}"
        f"server {{ listen 127.0.0.1:{port} ssl {'' if IS_CONTROL else 'http2'}; ssl_certificate site.pem;"
        f"ssl_certificate_key site.key; location / {{ proxy_pass {upstream_url}; }} }} }}"
    )
    start_process(["nginx", "-e", "stderr", "-p", WORK_DIRECTORY, "-c", "nginx.conf"], "nginx.log")
    wait_for_listener(port)
    return port


def run_scenario():
    create_organization("alpha")
    realm, event_ids = create_realm("project", "alpha"), []
    create_authority("authority")
    issue_certificate("site", "authority")
    write_webhook_secret("secret")

    def receive_batch(_, body):
        event_ids.extend(event["event_id"] for event in json.loads(body)["events"])
        return 200, {}, {}

    def read_cursors():
        return Path("cursors.json").read_text() if Path("cursors.json").exists() else ""

    relay = TcpRelay(start_tls_nginx(start_http_server(receive_batch)))
    options = ["--url", f"https://127.0.0.1:{relay.port}/", "--webhook-ca-certificate", "authority.pem"]
    options += ["--cursor-file", "cursors.json", "--secret-file", "secret", "--from-start", "-c", "alpha"]
    start_process(build_cli_command("forward", *options), "forward.log")
    wait_until(lambda: realm in read_cursors() and event_ids, 60, "the first batch is delivered")
    for connection in relay.connections:
        connection.is_silent = True
    event_id = run_json("post", realm, "text", "-c", "alpha")["event_id"]
    is_delivered = wait_until(lambda: event_id in event_ids, DELIVERY_TIMEOUT_SECONDS)
    log_lines = Path("forward.log").read_text().splitlines()
    return is_delivered, f"delivered: {is_delivered}; connections: {len(relay.connections)}; log: {log_lines}"


run_case(run_scenario, f"the post is delivered within {DELIVERY_TIMEOUT_SECONDS} s")
