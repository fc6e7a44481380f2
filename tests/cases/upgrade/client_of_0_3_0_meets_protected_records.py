"""The command of 0.3.0 reads a realm with policies and claims, and decodes the refusals that they cause."""

from harness import BINARY, BINARY_0_3_0, IS_CONTROL, create_organization, create_realm, run_case, run_cli, run_json


def run_scenario():
    create_organization("alpha")
    create_realm("project", "alpha")
    binary = BINARY if IS_CONTROL else BINARY_0_3_0
    run_cli("record", "put", "project", "order", "1", "--immutable", "-c", "alpha")
    run_cli("record", "put", "project", "job", "2", "-c", "alpha")
    run_cli("record", "reserve", "project", "vote", "--no-agents", "-c", "alpha")
    run_cli("task", "claim-next", "project", "-c", "alpha")
    assert run_json("record", "get", "project", "job", "-c", "alpha", binary=binary)["hold"]
    assert len(run_json("record", "list", "project", "-c", "alpha", binary=binary)["records"]) == 2
    for options in [], ["--action", "record.put"]:
        events = run_json("events", "project", *options, "-c", "alpha", binary=binary)["events"]
        assert [event["key"] for event in events[-2:]] == ["order", "job"], events
    errors = [
        run_cli(
            "record", "put", "project", *arguments, "--expect", "any", "-c", "alpha", binary=binary, check=False
        ).stderr
        for arguments in (["order", "3"], ["other", "3", "--hold", "32d"])
    ]
    return "not_author" in errors[0] and "limit_exceeded" in errors[1], str(errors)


run_case(run_scenario, "the refusals not_author and limit_exceeded")
