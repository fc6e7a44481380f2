"""`realm continue` is killed at each of its writes, and a repeated command ends with one exact copy.

Each write is first withheld, and reaches the node only just before the next command's write. A command after the end
restores nothing that has been deleted since.
"""

import queue

from harness import FaultProxy, build_cli_command, run_cli, run_comparison_case, run_json, start_process
from harness.scenarios.lost_station import Project, commit_operations, read_roles, read_values

CIRCLES = ("project", "project/outer", "project/outer/inner")


def run_command_until_write(node, withheld_request):
    """Kill the command at its first write.

    Return that write, () if it is sent after `withheld_request`, or None at the end.
    """
    writes = queue.Queue()

    def select_fault(path, body):
        if not path.startswith("/v1/batch"):
            return None
        writes.put(("POST", path, body, {}))
        process.kill()
        return "delay_request"

    proxy = FaultProxy(node, select_fault)
    command = build_cli_command("realm", "continue", "project", "--force", "-c", "beta", "--endpoint", proxy.url)
    process = start_process(command, "continue.log")
    if process.wait(120) == 0:
        return None
    assert not writes.empty(), process.returncode
    if not withheld_request:
        return writes.get()
    proxy.forward_request(*withheld_request)
    proxy.forward_request(*writes.get())
    return ()


def count_killed_commands(node):
    withheld_request = ()
    for kill_count in range(60):
        if (withheld_request := run_command_until_write(node, withheld_request)) is None:
            return kill_count
    raise AssertionError("the commands make no progress")


def run_scenario():
    project = Project()
    for circle in CIRCLES[1:]:
        run_cli("circle", "create", circle, "-c", "beta")
        run_cli("invite", project.gamma.person_reference, circle, "-c", "beta")
    for start in (0, 600):
        puts = [{"action": "record.put", "circle": "outer", "key": f"{start + it}", "value": "v"} for it in range(600)]
        commit_operations("project", puts, "beta")
    run_cli("record", "put", CIRCLES[2], "order", "7", "--expect", "absent", "--immutable", "-c", "gamma")
    run_cli("record", "reserve", CIRCLES[2], "approval", "--writer", "@gamma", "-c", "beta")
    project.stop_station()
    values = [read_values(circle, "beta") for circle in CIRCLES]

    kill_count = count_killed_commands(project.beta.nodes[0])
    actual = {
        "was killed at each step": kill_count >= 8,
        "realm count": len(run_json("realm", "list", "-c", "beta")["realms"]),
        "circle count": len(run_json("circle", "list", "project", "-c", "beta")["circles"]),
        "has the values": [read_values(circle, "beta") for circle in CIRCLES] == values,
    }
    project.continue_realm()
    # It fails unless members, records and policies are equal.
    run_cli("realm", "accept", "project", "-c", "gamma")
    run_cli("record", "delete", CIRCLES[1], "0", "--expect", "any", "-c", "beta")
    run_cli("member", "remove", CIRCLES[1], project.gamma.person_reference, "-c", "beta")
    run_cli("realm", "continue", "project", "-c", "beta")
    actual["after the end"] = "0" in read_values(CIRCLES[1], "beta"), read_roles(CIRCLES[1], "beta")
    expected = {
        "was killed at each step": True,
        "realm count": 2,
        "circle count": 3,
        "has the values": True,
        "after the end": (False, {"beta": "owner"}),
    }
    return expected, actual


run_comparison_case(run_scenario)
