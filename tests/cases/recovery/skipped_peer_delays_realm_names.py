"""After `station recover --skip-unreachable`, a realm's name resolves only 30 s later.

beta is stopped during alpha's recovery, which keeps their shared realm closed. `--control` leaves beta running.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result

EXPECTED = "a post by name commits within 15 s of the recovery, and the realm list is incomplete while beta is stopped"


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    create_realm("shared", "alpha", "beta", is_accepted=False)
    create_realm("own", "alpha")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    if not IS_CONTROL:
        beta.stop_servers()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station("--wait", 30 if IS_CONTROL else 1, "--skip-unreachable", "--reopen-all")
    post = run_cli("post", "own", "text", "-c", "alpha", "--retry-timeout", "15s", check=False)
    listing = run_cli("realm", "list", "-c", "alpha")
    is_incomplete = "incomplete" in listing.stdout + listing.stderr
    return post.returncode == 0 and (is_incomplete or IS_CONTROL), (
        f"the post: {summarize_result(post)}; the list is incomplete: {is_incomplete}"
    )


run_case(run_scenario, EXPECTED)
