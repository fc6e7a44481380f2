"""Another organization's posts fill a station's budget, and the station refuses its own organization's posts.

`--control` writes 8 MiB instead of 80 MiB.
"""

from harness import IS_CONTROL, create_organization, create_realm, run_case, run_cli, summarize_result


def run_scenario():
    create_organization("alpha", tables='[storage]\ndisk_budget = "64 MiB"\n')
    create_organization("beta")
    shared, own = create_realm("shared", "alpha", "beta"), create_realm("own", "alpha")
    lines = ("f" * 16384 + "\n") * 32
    for _ in range(16 if IS_CONTROL else 160):
        arguments = ("--lines", "--file", "-", "-c", "beta", "--retry-timeout", "10s")
        foreign_post = run_cli("post", shared, *arguments, input=lines, check=False)
        if foreign_post.returncode != 0:
            break
    arguments = ("--lines", "--file", "-", "-c", "alpha", "--retry-timeout", "15s")
    own_post = run_cli("post", own, *arguments, input=lines, check=False)
    return own_post.returncode == 0, (
        f"beta's last posts: status {foreign_post.returncode}; alpha's own posts: {summarize_result(own_post)[:300]}"
    )


run_case(run_scenario, "only beta's posts are refused, and alpha's own realm takes 512 KiB")
