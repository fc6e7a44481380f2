"""A member that can dial out but accepts no connection gets an invitation, hosts a realm, and `doctor` names the port.

It publishes a reserved loopback port on which nothing listens. The control keeps its real port.
"""

from harness import (
    IS_CONTROL,
    allocate_port,
    create_organization,
    create_realm,
    get_person_reference,
    invite_person,
    post_lines,
    retry_cli,
    run_case,
    run_cli,
    wait_until,
)


def run_scenario():
    (alpha,) = create_organization("alpha")
    (beta,) = create_organization("beta")
    address = f"127.0.0.1:{beta.peer_port if IS_CONTROL else allocate_port()}"
    beta.run_command("node", "set-address", 0, "--peer-address", address, "--client-url", beta.url)
    wait_until(lambda: address in alpha.run_command("consortium", "list").stdout, 40, "the new address at alpha")
    realm = create_realm("project", "alpha")
    retry_cli("invite", get_person_reference("beta"), realm, "-c", "alpha")
    if not wait_until(lambda: run_cli("realm", "accept", realm, "-c", "beta", check=False).returncode == 0, 45):
        return False, "the invitation did not arrive within 45 s"
    retry_cli("post", realm, "hello", "-c", "beta")
    # Alpha pulls this history over a bulk link.
    hosted_realm = create_realm("hosted", "beta")
    post_lines(hosted_realm, "beta", [f"message {index}" for index in range(50)])
    invite_person("alpha", "hosted", "beta")
    retry_cli("post", hosted_realm, "hello", "-c", "alpha")
    alpha_findings, beta_findings = (node.run_command("doctor", check=False).stdout for node in (alpha, beta))
    names_port = f"cannot connect to this node at {address}" in beta_findings
    return names_port != IS_CONTROL and "unreachable" not in alpha_findings, f"{alpha_findings=}, {beta_findings=}"


run_case(run_scenario, "both members use each other's realm, and only the outbound-only one's doctor warns")
