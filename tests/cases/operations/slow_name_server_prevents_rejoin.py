"""Each lookup takes 7 s, which is more than the timeouts of a node's connect and of the CLI's request.

The control's name server answers at once.
"""

from harness import IS_CONTROL, run_case
from harness.scenarios.named_hosts import check_named_hosts


def delay_lookups(name_server):
    name_server.delay_seconds = 0 if IS_CONTROL else 7


run_case(lambda: check_named_hosts(delay_lookups), "the restarted node rejoins, and every client posts")
