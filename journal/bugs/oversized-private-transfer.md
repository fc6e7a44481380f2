# A realm whose private bodies did not fit was accepted

**Found by** a model that tested 855aef2. A station with a budget of 32 MiB accepted a realm with 40 MiB of bodies in a circle where it had no member. The realm then took no commits.

**Cause.** To stop refusing realms whose bodies had been erased, 855aef2 made the size check count only the bodies that the mirror can read. It also moved its Rust test to the root circle, which hid this.
With `message_retention` at the new station, no body counted at all.

**Fix.** An absent body counts by the length in its header, unless it is redacted, denied by the station, or past the retention of a station that held it. The check reads the whole log if that takes under 1 s, and otherwise extrapolates from at least 32 commits.

**Tests.** `transfer/oversized_private_transfer_blocks_realm`. `station_without_an_archive_accepts_no_realm_whose_private_bodies_exceed_its_budget` has its workload from before 855aef2 again, beside variants for the root circle and for retention.

**Cost.** A foreign circle's body counts although the station has lost it in a restore. So does an expired one in the first 4 s after two organizations first connect, before the station has announced its retention.

**A second fix.** A tester (a model) found that a station which has just turned retention on still holds messages that the check counts as expired (`transfer/new_retention_hides_transfer_size`).
That station now [measures its own copy](oversized-transfer-blocks-realm.md) and refuses the transfer.
