"""A renewal guesses the lifetime of a grant whose nonce records none, from its commit time or from the agent's file.

Promise: AUTH-5. Version 0.2.0 issued such grants. One here has 535 s left of 600 s, as after a late commit, and the file
of another claims 50 s more. The control signs the lifetime.
"""

import functools
import itertools
import json
import os
import secrets
import shutil
import time
from pathlib import Path

from harness import (
    BINARY,
    BINARY_0_3_0,
    IS_CONTROL,
    SigningOrganization,
    add_context,
    run_case,
    run_cli,
    run_python_client,
    run_typescript_client,
)

EXPECTED = "no client renews for anything but 600 s, and each does so once it has been given that lifetime"
PYTHON_SOURCE = """
import asyncio, sys, realmlog

async def main():
    async with realmlog.connect("issuer") as issuer:
        lifetime = float(sys.argv[2]) or None
        try:
            (await issuer.renew_grant(realmlog.Credential.load(sys.argv[1]), lifetime)).save(sys.argv[1])
        except realmlog.RealmlogError as error:
            print(error.code)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const [path, seconds, url] = process.argv.slice(2);
const connection = new realmlog.Connection([url]);
const issuer = new realmlog.Client(connection, "issuer.json");
await issuer.renewGrant(realmlog.Credential.load(path), seconds * 1000 || undefined).then(
  (credential) => credential.save(path),
  (error) => console.log(error.code),
);
await connection.close();
"""


def renew_with_cli(binary, path, seconds):
    options = ["--lifetime", f"{seconds}s"] if seconds else []
    result = run_cli("--json", "grant", "renew", path, "-c", "issuer", *options, binary=binary, check=False)
    return result.returncode and json.loads(result.stderr)["error"]["code"]


def write_agent_file(issuer, path, remaining_seconds, recorded_seconds, has_signed_lifetime):
    prefix = (b"life" + (600_000).to_bytes(6, "big")).hex() if has_signed_lifetime else secrets.token_hex(10)
    expires_at = int(time.time() + remaining_seconds) * 1000
    key, action = issuer.sign_agent_grant(expires_at=expires_at, nonce=prefix + secrets.token_hex(6))
    (outcome,) = issuer.submit_control_actions([action])
    document = {"version": 1, "secret_key": key.private_bytes_raw().hex(), "bundle": outcome["bundle"]}
    path.write_text(json.dumps(document | {"lifetime_ms": recorded_seconds * 1000}))
    path.chmod(0o600)


def run_scenario():
    alpha = SigningOrganization("alpha")
    issuer = alpha.enrol_person("issuer")
    shutil.copy(issuer.path, "copy.json")
    os.replace("copy.json", "issuer.json")
    add_context("issuer", alpha.nodes)
    renewers = {
        "cli": functools.partial(renew_with_cli, BINARY),
        "earlier-cli": functools.partial(renew_with_cli, BINARY_0_3_0),
        "python": lambda path, seconds: run_python_client(PYTHON_SOURCE, path, seconds),
        "typescript": lambda path, seconds: run_typescript_client(TYPESCRIPT_SOURCE, path, seconds, alpha.nodes[0].url),
    }
    variants = [(535, 600, IS_CONTROL), (600, 650, IS_CONTROL), (600, 610, True)]
    failures = []
    for (name, renew_file), variant in itertools.product(renewers.items(), variants):
        path = Path(f"{name}-{variant[1]}.json")
        write_agent_file(issuer, path, *variant)
        error_code = renew_file(path, 0)
        if error_code == "invalid_request" and not variant[2]:
            error_code = renew_file(path, 600) or renew_file(path, 0)
        lifetime_ms = json.loads(path.read_text())["lifetime_ms"]
        if error_code or lifetime_ms != 600_000:
            failures.append(f"{path.stem}: {error_code or lifetime_ms}")
    return not failures, f"failures: {failures}"


run_case(run_scenario, EXPECTED)
