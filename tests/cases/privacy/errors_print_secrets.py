"""A secret in the wrong argument, variable or file appears in an error of the CLI, MCP, HTTP or an SDK.

Promise: cli.md, "Output and exit status". The control passes values that are no secrets.
"""

import base64
import json
import os
import subprocess
from pathlib import Path

from harness import (
    IS_CONTROL,
    McpServer,
    create_organization,
    create_realm,
    run_case,
    run_cli,
    run_json,
    run_python_client,
    run_typescript_client,
)

MIN_LEAK_LENGTH = 16
VARIABLES = ["REALMLOG_CREDENTIAL", "REALMLOG_CONTEXT", "REALMLOG_ENDPOINTS", "REALMLOG_CA_CERTIFICATE"]
# `{}` stands for the secret.
SETTING_COMMANDS = [
    "whoami --credential {}",
    "whoami --json --credential {}",
    "whoami --context {}",
    "whoami --endpoint {}",
    "whoami --ca-certificate {}",
    "whoami --retry-timeout {}",
    "whoami --json {}",
    "whoami {}",
    "{}",
    "key show {}",
    "grant renew {}",
    "grant issue other --root-key {} -o other.json",
    "post project --file {}",
    "audit verify {} --realm " + "0" * 64,
    "node status --config {}",
    "doctor --config {}",
    "server --config {}",
    "consortium join {} --config alpha0",
    "station install-key {} --config alpha0",
    "node join --token x{} --node-directory other --host 127.0.0.1",
    "enrolment redeem x{}",
]
# A secret of 64 hexadecimal digits is an id in these.
NAME_COMMANDS = ["realm show {}", "record get project {}", "invite {} project", "grant revoke {}"]
FILE_COMMANDS = [
    "whoami --credential {}",
    "whoami --ca-certificate {}",
    "node status --config {}",
    "key install {} {}",
    "consortium join {} --config alpha0",
    "bench plan {}",
    "enrolment import {} --dry-run",
]
PYTHON_SOURCE = """
import os, traceback
for variable, value in json.loads(sys.argv[1]):
    os.environ[variable] = value
    try:
        realmlog.connect()
    except Exception as error:
        print(traceback.format_exc(), repr(error))
    del os.environ[variable]
"""
TYPESCRIPT_SOURCE = """
for (const [variable, value] of JSON.parse(process.argv[2])) {
  process.env[variable] = value;
  try {
    realmlog.connect();
  } catch (error) {
    console.log(error);
  }
  delete process.env[variable];
}
"""


def list_secrets(node):
    """Return each value as a user would pass it, and its secret part."""
    credential, root_key = Path("alpha.json").read_text(), Path("alpha-keys/root.key").read_text()
    seed = json.loads(credential)["secret_key"]
    encoded = base64.b64encode(credential.encode()).decode()
    pem = (node.directory / "identity/client-ca.key").read_text()
    operator_token = (node.directory / "identity/operator.token").read_text()
    join_token = node.run_command("node", "invite").stdout.strip()
    read_token = run_json("console")["token"]
    code = "-".join(os.urandom(2).hex() for _ in range(8))
    return {
        "credential": (credential, seed),
        "quoted credential": (json.dumps(credential), seed),
        "base64 credential": (encoded, encoded[40:140]),
        "root key": (root_key, json.loads(root_key)["encrypted_key"]),
        "PEM key": (pem, pem.splitlines()[1]),
        "join token": (join_token, join_token[-80:]),
        "read token": (read_token, read_token[-80:]),
        "enrolment code": (code, code),
        "URL": (f"https://user:{seed[:24]}@127.0.0.1:1", seed[:24]),
        "seed": (seed, seed),
        "operator token": (operator_token, operator_token),
    }


def run_template(template, value, **variables):
    arguments = [part.replace("{}", value) for part in template.split()]
    result = run_cli(*arguments, check=False, env={**os.environ, **variables}, stdin=subprocess.DEVNULL)
    return result.stdout + result.stderr


def collect_outputs(node, agent, value):
    outputs = {template: run_template(template, value) for template in SETTING_COMMANDS}
    for variable in [*VARIABLES, "REALMLOG_CONFIG", "REALMLOG_HOME"]:
        for template in ["whoami", "whoami --help", "node status", "node status --help"]:
            if template != "node status" or variable == "REALMLOG_CONFIG":
                outputs[f"{variable} {template}"] = run_template(template, "", **{variable: value})
    Path("secret").write_text(value)
    outputs |= {f"file: {template}": run_template(template, "secret") for template in FILE_COMMANDS}
    settings = json.dumps([[variable, value] for variable in VARIABLES])
    outputs["Python"] = run_python_client(PYTHON_SOURCE, settings)
    outputs["TypeScript"] = run_typescript_client(TYPESCRIPT_SOURCE, settings)
    if len(value) != 64:
        outputs |= {template: run_template(template, value) for template in NAME_COMMANDS}
        outputs["MCP"] = json.dumps([agent.call_tool("read", circle=value), agent.call_tool("list", limit=value)])
        outputs["HTTP"] = str(node.send_request("POST", "/v1/events", json.dumps(value)))
    return outputs


def has_leak(output, secret):
    parts = (secret[index : index + MIN_LEAK_LENGTH].lower() for index in range(len(secret) - MIN_LEAK_LENGTH + 1))
    return any(part in output.lower() for part in parts)


def run_scenario():
    (node,) = create_organization("alpha")
    create_realm("project", "alpha")
    run_cli("grant", "issue", "agent", "-o", "agent.json")
    agent, leaks = McpServer("--credential", "agent.json"), []
    for name, (value, secret) in list_secrets(node).items():
        outputs = collect_outputs(node, agent, "no-secret" if IS_CONTROL else value)
        leaks += [f"{name} in {source}" for source, output in outputs.items() if has_leak(output, secret)]
    secret = "S3cr/" + os.urandom(15).hex()
    for line in [f'secret_access_key = "{secret}"', f'secret_access_key_file = "{secret}"']:
        node.stop_server()
        node.write_configuration(f'[archive]\nurl = "s3://a"\nendpoint = "{node.url}"\naccess_key_id = "a"\n{line}\n')
        if not IS_CONTROL and has_leak(run_template("server --config alpha0", ""), secret):
            leaks.append(f"S3 secret in {line.split()[0]}")
    return not leaks, f"{len(leaks)} leaks: {leaks[:40]}"


run_case(run_scenario, "no output has a part of a secret")
