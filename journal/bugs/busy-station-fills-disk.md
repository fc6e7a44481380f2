# One organization's writes filled another's disk budget

**Found by** a model acting as tester: `reads/busy_foreign_realm_stops_member`. An earlier model had reported the same for realms that a station hosts for another organization.

**How it showed.** 80 MiB in one foreign realm filled a member's 64 MiB. A third station's post did not arrive, and the member's own realm refused a post.

**Cause.** The limits were per node, and the mirror's (95%) is above that for own content (90%).

**Fix.** `DiskShares` lets each organization add, above 80%, only as much as remains free below 90%. The mirror applies it per station, and the station per signer's organization. It counts growth instead of size, so a large but quiet station goes on. Stations outside the directory share one account, and `max_bytes_per_station` no longer stops working after 65,536 refused realms.

**Test.** The case, and the unit tests of `disk::shares`.

**Cost.** A busy organization stops at about 85% instead of 90% or 95%, and redactions in its paused realms wait. The growth is kept in memory, so each restart or change of leader grants half of the remaining room again. One run or cycle can exceed a share.
