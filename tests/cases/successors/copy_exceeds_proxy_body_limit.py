"""Every client works through nginx with default settings, and keeps batches below 1 MB (docs/operations.md).

`realm continue` copies 1,000 records of 2 KB, one of which is immutable. In the control none is.
"""

import os

from harness import IS_CONTROL, run_cli, run_comparison_case, start_nginx
from harness.scenarios.lost_station import Project, commit_operations, read_error_code


def run_scenario():
    project = Project()
    policy = () if IS_CONTROL else ("--immutable",)
    run_cli("record", "put", "project", "order", "7", "--expect", "absent", *policy, "-c", "alpha")
    puts = [{"action": "record.put", "key": f"{index}", "value": os.urandom(1000).hex()} for index in range(999)]
    commit_operations("project", puts, "alpha")
    project.stop_station()
    url = start_nginx(project.beta.nodes[0].url)
    return None, read_error_code("realm", "continue", "project", "-c", "beta", "--endpoint", url)


run_comparison_case(run_scenario)
