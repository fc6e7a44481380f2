"""The member beta, whose disk budget is used up, has missed commits of alpha's realm, and has read them."""

import json

from harness import (
    create_organization,
    create_realm,
    find_files_with,
    post_filler,
    run_cli,
    run_json,
    wait_for_head,
    wait_until,
)

TIMEOUT_SECONDS = 60


class PausedMirror:
    """`alpha.backup` precedes the missed commits. The persons of `other_contexts` are members too."""

    def __init__(self, *other_contexts):
        (self.station,), (self.member,) = create_organization("alpha"), create_organization("beta")
        self.realm = create_realm("project", "alpha", "beta", *other_contexts)
        self.own_ids = [self.post_message(f"own post {index}", "beta") for index in range(2)]
        self.marker_ids = {marker: self.post_message(marker, "alpha") for marker in ("FIRST-TEXT", "SECOND-TEXT")}
        wait_for_head(self.realm, self.station, self.member)
        self.station.run_command("station", "backup", "alpha.backup")
        post_filler(create_realm("own", "beta"), "beta", 17 << 20)
        self.member.restart_server('[storage]\ndisk_budget = "16 MiB"\n')
        for index in range(4):
            self.post_message(f"missed post {index}", "alpha")
        assert self.redact_marker("FIRST-TEXT"), "the member does not carry out a missed redaction"

    def post_message(self, text, context):
        return run_json("post", self.realm, text, "-c", context)["event_id"]

    def read_head_number(self, context):
        """Return the commit number of the head that the node of `context` serves, or None after an error."""
        options = ["--id", self.realm, "-c", context, "--json", "--retry-timeout", "5s"]
        result = run_cli("events", self.realm, *options, check=False)
        return None if result.returncode else json.loads(result.stdout)["head"]["commit_number"]

    def wait_for_served_head(self, station_context="alpha"):
        """Return the number of the station's head once the member has served it."""
        number = self.read_head_number(station_context)
        wait_until(lambda: self.read_head_number("beta") == number, TIMEOUT_SECONDS, "the member serves the head")
        return number

    def redact_marker(self, marker):
        """Redact alpha's post `marker`, and return whether it leaves the member's files."""
        run_cli("message", "redact", self.realm, self.marker_ids[marker], "-c", "alpha")
        return wait_until(lambda: not find_files_with(self.member.data_directory, marker), TIMEOUT_SECONDS)

    def compare_redactions(self):
        """Return the expected and the actual results of a further redaction by alpha, and of two by beta."""
        is_erased = self.redact_marker("SECOND-TEXT")
        options = ["-c", "beta", "--retry-timeout", f"{TIMEOUT_SECONDS // 2}s"]
        results = [run_cli("message", "redact", self.realm, it, *options, check=False) for it in self.own_ids]
        errors = [result.stderr.strip() for result in results if result.returncode]
        return {"is_erased": True, "errors": []}, {"is_erased": is_erased, "errors": errors}
