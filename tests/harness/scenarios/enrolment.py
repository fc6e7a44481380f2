"""Runs the enrolment commands of organization alpha on separate machines."""

import csv
import os
from pathlib import Path

from harness import WORK_DIRECTORY, run_cli, run_json


class Machine:
    """An administrator's machine, which has its own home directory and may run another release."""

    def __init__(self, name, node, binary=None, credential_path="alpha-admin.json"):
        self.home_directory, self.binary, self.credential_path = WORK_DIRECTORY / name, binary, credential_path
        self.environment = dict(os.environ, REALMLOG_HOME=str(self.home_directory), REALMLOG_ENDPOINTS=node.url)

    def run_command(self, *arguments, run=run_cli, **options):
        arguments = [*arguments, "--credential", self.credential_path]
        return run(*arguments, binary=self.binary, env=self.environment, **options)

    def run_json(self, *arguments):
        return self.run_command(*arguments, run=run_json)

    def import_people(self, *emails):
        """Return the unredeemed codes by address."""
        Path("people.csv").write_text("\n".join(["email", *emails]))
        self.run_command("enrolment", "import", "people.csv", "-o", "codes.csv")
        with open("codes.csv", encoding="utf-8-sig") as code_file:
            return {row["email"]: row["code"] for row in csv.DictReader(code_file)}

    def redeem_code(self, code, **options):
        return run_cli("enrolment", "redeem", code, binary=self.binary, env=self.environment, **options)

    def approve_people(self):
        return self.run_json("enrolment", "approve")["approved"]

    def list_statuses(self):
        return {person["email"]: person["status"] for person in self.run_json("enrolment", "list")["people"]}

    def list_person_names(self):
        return [person["name"] for person in self.run_json("person", "list")["persons"]]
