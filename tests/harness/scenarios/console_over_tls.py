"""An access server whose nodes have TLS, and the reads that a signed-in browser sends through it."""

import json

from harness.certificates import create_authority, enable_tls, issue_certificate
from harness.environment import WORK_DIRECTORY
from harness.scenarios.reports_support import AccessServer, Browser, Provider, build_claims

NODE_HOST = "alpha.example.test"


def create_tls_access_server(organization):
    """Return an instance that does not run yet, after switching the nodes of `organization` to TLS."""
    provider = Provider()
    provider.claims = build_claims("dana")
    server = AccessServer(organization, provider.build_table())
    create_authority("authority")
    issue_certificate("server", "authority", f"subjectAltName=DNS:{NODE_HOST},IP:127.0.0.1\n")
    for node in organization.nodes:
        enable_tls(node, "server")
    return server


def start_with_endpoint(server, endpoint_url, **options):
    """Start `server` with `endpoint_url` as its only endpoint, and return a browser that has signed in."""
    path = server.directory / "access-server.toml"
    public_url, listen_address, _, tables = path.read_text().split("\n", 3)
    settings = f'endpoints = {json.dumps([endpoint_url])}\nca_certificate = "{WORK_DIRECTORY}/authority.pem"'
    path.write_text("\n".join([public_url, listen_address, settings, tables]))
    server.start_server(**options)
    browser = Browser()
    browser.open_page(f"{server.url}/sign-in")
    assert browser.send_request(f"{server.url}/access/session").status == 200
    return browser


def read_node_through_console(browser, server):
    """Send the request with which the console starts each refresh."""
    return browser.send_request(f"{server.url}/v1/node")
