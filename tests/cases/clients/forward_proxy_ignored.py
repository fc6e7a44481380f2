"""The CLI and the SDKs use HTTPS_PROXY and NO_PROXY, and no error holds the proxy's password.

Only the proxy reaches the endpoint's port. In the control, the endpoint has the node's own port.
"""

import base64
import os

from harness import (
    IS_CONTROL,
    allocate_port,
    build_cli_command,
    build_python_command,
    build_typescript_command,
    create_authority,
    create_organization,
    create_realm,
    enable_tls,
    issue_certificate,
    run_case,
    run_process,
)
from harness.connect_proxy import ConnectProxy
from harness.name_server import NameServer

PYTHON_SOURCE = """
async def main(url, realm, timeout):
    connection = realmlog.Connection([url], ca_certificate="authority.pem", retry_timeout=int(timeout))
    await realmlog.Client(connection, "alpha.json").get_circle(realm).post_message("Python")
    await connection.close()

asyncio.run(main(*sys.argv[1:]))
"""
TYPESCRIPT_SOURCE = """
const [url, realm, timeout] = process.argv.slice(2);
const options = { caCertificate: "authority.pem", retryTimeoutMs: 1000 * Number(timeout) };
const connection = new realmlog.Connection([url], options);
await new realmlog.Client(connection, "alpha.json").getCircle(realm).postMessage("TypeScript");
process.exit(0);
"""


def post_with_each_client(realm, port, timeout_seconds, **variables):
    url = f"https://alpha.example.test:{port}"
    options = ["--endpoint", url, "--ca-certificate", "authority.pem", "--retry-timeout", f"{timeout_seconds}s"]
    commands = {
        "CLI": build_cli_command("post", realm, "CLI", "--credential", "alpha.json", *options),
        "Python": build_python_command(PYTHON_SOURCE, url, realm, timeout_seconds),
        "TypeScript": build_typescript_command(TYPESCRIPT_SOURCE, url, realm, timeout_seconds),
    }
    environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")} | variables
    return {name: run_process(command, check=False, env=environment) for name, command in commands.items()}


def run_scenario():
    NameServer()
    (node,) = create_organization("alpha")
    realm = create_realm("project", "alpha")
    create_authority("authority")
    issue_certificate("server", "authority", "subjectAltName=DNS:alpha.example.test,IP:127.0.0.1\n")
    enable_tls(node, "server")
    port = node.client_port if IS_CONTROL else allocate_port()
    proxy, failures = ConnectProxy({port: node.client_port}), []
    invalid_url = proxy.build_url("wr0ng/word")
    secrets = ["wr0ng", base64.b64encode(b"user:wr0ng").decode()]
    for endpoint_port, variables, expected_error in [
        (port, {"HTTPS_PROXY": proxy.build_url(), "NO_PROXY": "ample.test,192.0.2.0/24"}, None),
        (node.client_port, {"https_proxy": invalid_url, "no_proxy": "other.test, example.test"}, None),
        (port, {"HTTPS_PROXY": proxy.build_url("wr0ng")}, "status 407"),
        (port, {"HTTPS_PROXY": invalid_url}, "HTTPS_PROXY must be http://HOST[:PORT], with"),
    ][: 2 if IS_CONTROL else None]:
        results = post_with_each_client(realm, endpoint_port, 1 if expected_error else 30, **variables)
        for name, result in results.items():
            is_expected = expected_error in result.stderr if expected_error else result.returncode == 0
            if not is_expected or any(secret in result.stdout + result.stderr for secret in secrets):
                failures.append(f"{name} with {variables}: {result.stderr[-400:]}")
    return not failures, f"failures: {failures}"


run_case(run_scenario, "every client uses the proxy unless NO_PROXY lists the host, and shows no password")
