"""An idempotency key must stay used after a recovery of an organization that 0.3.0 has set up.

The backup precedes the first grant, and the archive returns every commit. The control restores a backup that follows
that grant.
"""

from harness import (
    BINARY_0_3_0,
    IS_CONTROL,
    Organization,
    create_archive_table,
    create_realm,
    run_cli,
    run_comparison_case,
    run_json,
    wait_for_manifest,
)

TEXT = "pay invoice 7"


class EarlyBackupOrganization(Organization):
    def list_endpoint_options(self):
        # `Station.__init__` calls this directly before it issues the first grant.
        if not hasattr(self, "has_backup"):
            self.has_backup = self.nodes[0].retry_command("station", "backup", "early.backup")
        return super().list_endpoint_options()


def run_scenario():
    tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    alpha = EarlyBackupOrganization("alpha", tables=tables, binary=BINARY_0_3_0)
    (node,) = alpha.nodes
    node.binary = alpha.binary = None
    node.restart_server()
    node.retry_command("archive", "take-over", timeout_seconds=90)
    node.retry_command("station", "backup", "later.backup")
    realm = create_realm("project", "alpha")
    post_arguments = ["post", realm, TEXT, "--idempotency-key", "invoice-7", "-c", "alpha"]
    event_id = run_json(*post_arguments)["event_id"]
    wait_for_manifest(TEXT, 90)
    alpha.restore_backup("later.backup" if IS_CONTROL else "early.backup")
    alpha.recover_station()
    alpha.add_person("colleague")
    run_cli(*post_arguments, check=False)
    events = run_json("events", realm, "--action", "message.post", "-c", "alpha")["events"]
    return [event_id], [event["event_id"] for event in events]


run_comparison_case(run_scenario)
