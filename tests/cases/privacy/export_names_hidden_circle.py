"""A refused `audit export` tells an agent the id of a circle outside its scope.

`--control` leaves out the hidden circle.
"""

import re

from harness import IS_CONTROL, create_organization, create_realm, run_case, run_cli, summarize_result


def run_scenario():
    (node,) = create_organization("alpha")
    create_realm("project", "alpha")
    run_cli("circle", "create", "project/tasks")
    for name in () if IS_CONTROL else ("merger", "salaries", "legal"):
        run_cli("circle", "create", f"project/{name}")
    list_ids = lambda *options: set(
        re.findall("[0-9a-f]{64}", run_cli("circle", "list", "project", "--json", *options).stdout)
    )
    leaked_ids, details = set(), []
    for index, scope in enumerate((["project/tasks"], ["project", "project/tasks"])):
        run_cli(
            "grant", "issue", f"agent{index}", "-o", f"agent{index}.json", *(f"--circle={circle}" for circle in scope)
        )
        options = ["--credential", f"agent{index}.json", "--endpoint", node.url]
        hidden_ids = list_ids() - list_ids(*options)
        for bodies in ([], ["--bodies"]):
            result = run_cli(
                "audit",
                "export",
                "--realm",
                "project",
                "-o",
                f"export{index}{len(bodies)}",
                *bodies,
                *options,
                check=False,
            )
            found_ids = {circle for circle in hidden_ids if circle[:16] in result.stderr}
            leaked_ids |= found_ids
            details += [summarize_result(result)] * bool(found_ids)
    return not leaked_ids, f"{len(leaked_ids)} hidden ids in the errors {details[:1]}"


run_case(run_scenario, "no error names a circle that `circle list` hides from the agent")
