"""The hosting grant of a linked person has the user's last name, also after `replace-key`. Only an administrator who has
a grant's key can rename it, and only at the expected version.

Promise: access.md, "Change `userName`". In the control the provider does not rename the user.
"""

from datetime import UTC, datetime

from harness import IS_CONTROL, SigningOrganization, run_comparison_case
from harness.scenarios.access_support import USER_NAME, start_scim_server
from harness.signers import sign_object
from harness.wire.borsh import STRING, U32

ENROLMENT_DOMAIN, RENAME_TAG = 0x44, bytes([5])
NEW_NAMES = [] if IS_CONTROL else ["dana.reed@example.org", USER_NAME, "dana.lee@example.org"]


def run_scenario():
    alpha = SigningOrganization("alpha")
    dana, erin, administrator = alpha.enrol_person(USER_NAME), alpha.enrol_person("erin"), alpha.administrator
    server, _ = start_scim_server(alpha)
    path = server.provision_user(USER_NAME, "dana")
    server.run_command("link", USER_NAME)

    def list_names(person):
        grants = administrator.fetch_json("/v1/grants", kind="person", person=person.identity["person"])[1]["grants"]
        return sorted(grant["name"] for grant in grants)

    def rename_user(name):
        assert server.patch_user(path, userName=name).status == 200
        return list_names(dana)

    def rename_grant(caller, signer, name, version):
        encoded = RENAME_TAG + bytes.fromhex(erin.grant_id) + STRING.encode(name) + U32.encode(version)
        signature = sign_object(signer.key, ENROLMENT_DOMAIN, encoded)[1].hex()
        document = {"grant": erin.grant_id, "name": name, "version": version, "signature": signature}
        status, result = caller.fetch_json("/v1/grant-renames", document)
        return result["is_applied"] if status == 200 else result["code"]

    names = [rename_user(name) for name in NEW_NAMES]
    server.stop_server()
    server.run_command("replace-key", "--stolen-since", datetime.now(UTC).isoformat())
    server.start_server()
    names += [rename_user(name) for name in NEW_NAMES]
    expected = [sorted([USER_NAME, name]) for name in NEW_NAMES * 2]
    if IS_CONTROL:
        return [[USER_NAME] * 2], [list_names(dana)]
    requests = [
        ((erin, erin, "by a person", 0), "forbidden"),
        ((administrator, administrator, "without the key", 0), "invalid_signature"),
        ((administrator, erin, "line\nbreak", 0), "invalid_request"),
        ((administrator, erin, "early", 1), False),
        ((administrator, erin, "first", 0), True),
        ((administrator, erin, "delayed", 0), False),
        ((administrator, erin, "first", 0), False),
    ]
    results = [rename_grant(*arguments) for arguments, _ in requests]
    return (expected, [result for _, result in requests], ["first"]), (names, results, list_names(erin))


run_comparison_case(run_scenario)
