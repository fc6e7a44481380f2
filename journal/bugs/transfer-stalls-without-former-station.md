# A transferred realm took no commits while its former station was down

**Found by** a model that read the documents, and reproduced by a model acting as tester: `transfer/transfer_stalls_without_former_station`.

**Cause.** The new station may fetch foreign circles' bodies only after the transfer commits, and its first commit makes the former station delete them. It cannot tell a station that is down from one that is lost.

**What is fixed.** No command could end the wait for a station that is lost for good. `accept-transfer --skip-bodies` now does, for one transfer, and takes what other members hold.
The test is `transfer::lost_former_station::operator_skips_only_the_bodies_that_no_member_holds`.
A first version imported whatever the mirror had at that moment, and lost bodies of a running member (`recovery_bodies/skip_loses_bodies_of_running_member`). Every member that is not withdrawn must now answer for each absent body.

**What remained.** The case expects no operator, and still failed. Two fixes were considered and not built. A timeout would lose confirmed bodies after a mere pause. Refusing a transfer while its target is down
would pass the case, but not help if the former station fails during the copy. A full fix copies the bodies before the commit, which needs a new entitlement in the peer protocol.

Taking over first and fetching the bodies later was also examined, and not built. Three things rely on a governed ledger being complete. It reads an absent body as `gone`, and members store that denial, so a pause would give wrong answers.
The archive writes volumes without such bodies. A former station of version 0.2.0 deletes its copy at the first commit, so a pause would lose them.

**Fixed later** by [copying before the commit](../copy-before-transfer.md). The case passes.
