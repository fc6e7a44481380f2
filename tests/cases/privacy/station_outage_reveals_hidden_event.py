"""While the station is down, a member answers 404 for a hidden event and 503 for an absent one.

Promise: an event that the caller may not read is answered like an absent one.
A hidden local event needs no source, but an absent one needs the station's lookup in the dropped history.
`--control` keeps the station running.
"""

import time

from harness import IS_CONTROL, run_comparison_case
from harness.scenarios.dropped_lookups import Member


def check_statuses():
    member = Member(40, 500_000)
    member.send_get(f"{member.realm}/events/{'ab' * 32}")
    if not IS_CONTROL:
        member.station.stop_server()
        time.sleep(2)
    return [member.send_get(f"{member.realm}/events/{event_id}")[:2] for event_id in ("cd" * 32, member.hidden_post)]


run_comparison_case(check_statuses)
