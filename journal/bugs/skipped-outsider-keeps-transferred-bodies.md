# An unfinished recovery kept the bodies of a realm that it transferred

**Found by** a model acting as tester: `recovery_bodies/skipped_outsider_keeps_transferred_bodies`, which is also the test.

**How it showed.** While a skipped organization stayed down, a station without a member never deleted a realm that it had transferred, so it kept bodies that were redacted later.

**Cause.** The station asked the next one for its first commit only outside a recovery, since a restored realm may have returned in the lost commits.

**Fix.** It also asks if the recovery has opened the realm and the station has then built the transfer, rather than imported it.

**Left.** Known only from reading: a mirror with bodies that a follower began before it had applied the transfer is dropped only once the recovery ends.

**Regression,** found by another model. The first version also deleted a reopened realm, whose governed copy the check of a late report needs, so a fork went unreported (`forks/released_realm_hides_fork`).
A realm with a generation now stays, with its bodies, until the recovery ends.
