"""`person offboard --wait` must not succeed while a partner lacks the revocation of the command's temporary key, which a
restore would then lose. The partner stops once it has stored the person's revocation. In the control it keeps running.
"""

from harness import IS_CONTROL, FaultProxy, Organization, create_realm, run_cli, run_comparison_case


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    create_realm("project", "beta", "alpha", is_accepted=False)
    alpha.add_person("leaver")
    delivery_paths = []

    def stop_partner(path, body):
        if path.endswith("/delivery"):
            delivery_paths.append(path)
        elif body and delivery_paths and not IS_CONTROL:
            beta.stop_servers()

    proxy = FaultProxy(alpha.nodes[0], stop_partner)
    result = run_cli(
        "person", "offboard", "leaver", "--wait", "-c", "alpha-admin", "--endpoint", proxy.url, check=False
    )
    print(result.stdout, result.stderr)
    lines = ["stored by beta" in result.stdout, "could not reach beta" in result.stdout]
    return (0 if IS_CONTROL else 6, [True, not IS_CONTROL]), (result.returncode, lines)


run_comparison_case(run_scenario)
