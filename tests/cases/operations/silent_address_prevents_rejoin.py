"""Every host has an IPv6 address, which the resolver lists first and a firewall discards.

The control has only the IPv4 address.
"""

from harness import IS_CONTROL, run_case, run_program
from harness.scenarios.named_hosts import check_named_hosts

FIREWALL_RULES = "add table ip6 filter; add chain ip6 filter input { type filter hook input priority 0; policy drop; }"


def add_silent_address(name_server):
    run_program(["nft", FIREWALL_RULES])
    if not IS_CONTROL:
        name_server.addresses = ["::1", "127.0.0.1"]


run_case(lambda: check_named_hosts(add_silent_address), "the restarted node rejoins, and every client posts")
