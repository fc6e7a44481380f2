"""`station recover` does not name an archived grant that it omits.

The lost manifest holds the return of an offboarded person, so their later grant cannot become live. The control loses
no manifest.
"""

from pathlib import Path

from harness import (
    IS_CONTROL,
    Organization,
    create_archive_table,
    create_realm,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_for_manifest,
)


def run_scenario():
    alpha = Organization(
        "alpha", tables='[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    )
    realm, person_id = create_realm("project", "alpha"), alpha.add_person("bob").partition("@")[0]

    def list_manifests(marker):
        """Return the manifests of all volumes, once every earlier change is archived."""
        for index in range(2):
            run_cli("post", realm, f"{marker}-{index}", "-c", "alpha")
            wait_for_manifest(f"{marker}-{index}")
        return set(Path("archive").rglob("*.manifest"))

    def add_key(name, *options):
        public_key = run_json("key", "generate", f"{name}.json")["public_key"]
        options = ["--public-key", public_key, "-o", f"{name}.bundle", *options, "-c", "alpha-admin"]
        return run_json("person", "rotate-key", person_id, *options)["grant_id"]

    run_cli("grant", "revoke", "bob", "-c", "alpha-admin")
    earlier_manifests = list_manifests("REVOKED")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    add_key("restored", "--previous-bundle", "bob.json")
    lost_manifests = list_manifests("RESTORED") - earlier_manifests
    grant_id = add_key("later", "--keep-old-keys")
    list_manifests("LATER")
    alpha.nodes[0].kill_server()
    for path in [] if IS_CONTROL else lost_manifests:
        path.write_bytes(b"damaged")
        path.with_suffix(".manifest-copy").unlink(missing_ok=True)
    alpha.restore_backup("alpha.backup")
    result = alpha.recover_station("--skip-archive", "--wait", 5)
    is_live = any(view["id"] == grant_id for view in run_json("grant", "list", "-c", "alpha-admin")["grants"])
    is_named = grant_id in result.stderr and person_id in result.stderr
    return is_live != is_named, f"{is_live=}; {summarize_result(result)}"


run_case(run_scenario, "the grant is live, or the command names it and its person")
