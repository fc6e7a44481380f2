# A refused invitation left the guest in the upper circles

**Found by** a model acting as tester.

**Symptom.** A post in the middle one of three circles committed during `invite`. The command failed, and the guest was a member of the realm.

**Cause.** The leader judged each [checked](../checked-commits.md) `member.add` alone.

**Fix.** The additions of that member which directly precede a refused or postponed one in its request share its verdict.

**What remains.** Additions that reach the leader in separate requests or proposals are judged separately. The guest then stays in circles that were listed or empty.

**Test.** `privacy/refused_invitation_adds_ancestor`.
