# A refused invitation left the guest in the upper circles

**Found by** a model acting as tester.

**Symptom.** A post in the middle one of three circles committed during `invite`. The command failed, and the guest was a member of the realm.

**Cause.** The leader judged each [checked](../checked-commits.md) `member.add` alone.

**Fix.** The adjacent additions of that member in the request share the verdict of a refused or postponed one. The first fix covered only those before it, so a guest who was already in the realm was still added to a later branch.

The SDKs send an invitation as one request, and by reading the sequencer keeps a request in one proposal. A realm has at most 4,096 circles, which fit in one part of a request.

**What remains.** If the realm's rules refuse one addition, as after the inviter's concurrent demotion, the others commit. The guest is then in circles that were listed or empty.

**Tests.** `privacy/refused_invitation_adds_ancestor` and `privacy/refused_invitation_adds_later_branch`.
