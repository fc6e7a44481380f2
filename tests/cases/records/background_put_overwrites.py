"""A background job's `record put` overwrites a newer confirmed value.

The shell claims a task and starts a job that writes its result after the hold has ended. Meanwhile the shell claims the task
again and writes a newer result. The job takes the version of that write from the shell's entry.
The second part starts two jobs after one `get`. `--control` gives each job the version with `--expect`.
"""

import shutil

from harness import IS_CONTROL, create_organization, create_realm, run_case, run_cli, run_shell_script

SCRIPT = """
find_version() { sed -n 's/.*"version": *\\([0-9]*\\).*/\\1/p' "$1"; }
realmlog record claim project "task-$1" --hold 1s --json >claim.json
[ -z "$IS_CONTROL" ] || option="--expect $(find_version claim.json)"
(until [ -e "written-$1" ]; do sleep 0.1; done; realmlog record put project "task-$1" stale $option >/dev/null 2>&1; echo $? >job.status) &
sleep 2
realmlog record claim project "task-$1" --expect "$(find_version claim.json)" --json >second.json &&
    realmlog record put project "task-$1" fresh --expect "$(find_version second.json)" >/dev/null || failed=1
touch "written-$1"; wait
[ -z "$failed" ] || exit 1

realmlog record get project "counter-$1" --json >read.json
[ -z "$IS_CONTROL" ] || option="--expect $(find_version read.json)"
(sleep 1; realmlog record put project "counter-$1" first $option) >/dev/null 2>&1 & first=$!
(sleep 3; realmlog record put project "counter-$1" second $option) >/dev/null 2>&1 & second=$!
cat job.status; wait $first; echo $?; wait $second; echo $?
"""


def run_scenario():
    create_organization("alpha")
    create_realm("project", "alpha")
    has_passed, details = True, []
    for shell in filter(shutil.which, ("bash", "dash")):
        for key in ("task", "counter"):
            run_cli("record", "put", "project", f"{key}-{shell}", "initial")
        job_status, *statuses = run_shell_script(
            shell, f"set -- {shell}\n{SCRIPT}", IS_CONTROL="1" * IS_CONTROL
        ).split()
        value = run_cli("record", "get", "project", f"task-{shell}").stdout
        has_passed &= value == "fresh" and statuses.count("0") <= 1
        details.append(
            f"{shell}: the outdated job exited with status {job_status} and the value is {value!r}; "
            f"two jobs after one get exited with {statuses}"
        )
    return has_passed, "; ".join(details)


run_case(
    run_scenario, "the outdated job fails and the value stays 'fresh'; at most one of two jobs after one get commits"
)
