# A refused invitation left the guest in the upper circles

**Found by** a model acting as tester.

**Symptom.** A post in the middle one of three circles committed during `invite`. The command failed, and the guest was a member of the realm.

**Cause.** The leader judged each [checked](../checked-commits.md) `member.add` alone.

**Fix.** The adjacent additions of that member in the request share the verdict of a refused or postponed one. The first fix covered only those before it, so a guest who was already in the realm was still added to a later branch.

The SDKs send an invitation as one request, and by reading the sequencer keeps a request in one proposal. A realm has at most 4,096 circles, which fit in one part of a request.

**The realm's rules** (`partial_invitation`). They still judged each addition alone, so after the inviter's concurrent demotion the others committed. The station now applies an invitation as it does a transaction, and takes back its writes at a refusal. The SDKs mark the additions that name no checked commit with the nonce prefix `invt`, so that the batches of released clients keep their separate verdicts. Members see only valid commits. A check by the leader would race with undecided proposals, and a client that removes the guest again may have lost the role for that.

**Cost.** One comparison per event. Two concurrent invitations of one member by one key can be adjacent in a proposal, and then share a refusal.

**Tests.** `privacy/refused_invitation_adds_ancestor`, `privacy/refused_invitation_adds_later_branch`, `privacy/demoted_inviter_adds_ancestor` and `checked_commits.toml` in `sdk/behaviour`.
