"""In the last 32 MiB of its file system, a station refuses to remove a member, who keeps reading.

The file system has 16 MiB free. With `--control` it has 128 MiB, which is also below `reserved_disk_bytes`.
"""

import shutil

from harness import (
    IS_CONTROL,
    add_person,
    create_organization,
    create_realm,
    get_person_reference,
    mount_file_system,
    run_case,
    run_cli,
    run_program,
    summarize_result,
    wait_until,
)

FREE_MIB = 128 if IS_CONTROL else 16


def run_scenario():
    mount_file_system("alpha0", "-t", "tmpfs", "-o", "size=1g,mode=700", "tmpfs")
    nodes = create_organization("alpha")
    add_person("member", "alpha", nodes)
    realm, member = create_realm("project", "alpha", "member"), get_person_reference("member")
    size_mib = (shutil.disk_usage("alpha0").used >> 20) + FREE_MIB
    run_program(["mount", "-o", f"remount,size={size_mib}m", "alpha0"])

    def is_post_refused():
        post = run_cli("post", realm, "x", "-c", "alpha", "--retry-timeout", "2s", check=False)
        return "storage_unavailable" in post.stderr

    wait_until(is_post_refused, 60, "the station is full")
    removal = run_cli("member", "remove", realm, member, "-c", "alpha", "--retry-timeout", "10s", check=False)
    read = run_cli("events", realm, "-c", "member", check=False)
    return removal.returncode == 0 and read.returncode != 0, (
        f"the member's read: status {read.returncode}; the removal: {summarize_result(removal)}"
    )


run_case(run_scenario, "a full station removes a member, whose reads then fail")
