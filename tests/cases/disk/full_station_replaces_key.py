"""`person rotate-key` at a full station ends the person's keys, so it must also return the bundle of the new one.

The control leaves the station empty.
"""

from harness import IS_CONTROL, SigningOrganization, run_case, run_json, summarize_result
from harness.scenarios.authority_support import fill_station


def run_scenario():
    alpha = SigningOrganization("alpha", 1, '[storage]\ndisk_budget = "64 MiB"\n')
    writer, person = alpha.enrol_person("alice"), alpha.enrol_person("bob")
    if not IS_CONTROL:
        fill_station(writer, 1_000)
    options = ["--public-key", run_json("key", "generate", "new.json")["public_key"], "--output", "bundle.json"]
    arguments = ["person", "rotate-key", person.grant["person"], *options, "--retry-timeout", "10s"]
    result = alpha.administrator.run_command(*arguments, check=False)
    return result.returncode == 0, summarize_result(result)


run_case(run_scenario, "the command succeeds")
