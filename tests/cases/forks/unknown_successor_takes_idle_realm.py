"""A reopened realm that has taken no commit follows the transfer that an organization unknown to its recovery reports.

With `--control` the lost commits hold no transfer, and alpha keeps the realm.
"""

from harness import IS_CONTROL, get_doctor_line, retry_cli, run_case, run_json, wait_until
from harness.scenarios.forked_transfer import create_forked_transfer


def run_scenario():
    realm, member = create_forked_transfer(transfer_count=1, post_count=0, is_member_unknown=True)
    for name in ("alpha", "beta"):
        retry_cli("post", realm, f"from {name}", "-c", name)

    def has_whole_history(name):
        events = retry_cli("events", realm, "-c", name).stdout
        return all(text in events for text in ("lost", "from alpha", "from beta"))

    has_one_history = wait_until(lambda: all(map(has_whole_history, ("alpha", "beta"))), 30)
    stations = {run_json("realm", "show", realm, "-c", name)["settings"]["station"] for name in ("alpha", "beta")}
    is_transferred = stations == {member.get_operator_json("/status")["organization"]}
    return has_one_history and len(stations) == 1 and is_transferred != IS_CONTROL, (
        f"{has_one_history=}; {stations=}; beta's doctor: {get_doctor_line(member, 'realms')}"
    )


run_case(run_scenario, "both organizations serve one history, which only the new station continues")
