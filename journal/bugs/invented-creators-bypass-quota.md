# Invented organizations bypassed the quota of hosted realms

**Found by** a model acting as tester: `peers/invented_creators_bypass_quota`.

**How it showed.** With a quota of 2, one peer created 200 realms, each signed by a new organization.

**Cause.** The quota counted by the signer's organization, which did not have to be in the consortium.

**Fix.** A genesis of an organization outside the directory must fit its sender's quota, together with all other such realms. The leader also refuses any event of a withdrawn organization. No verdict on a log changes.

**Test.** The case.

**Cost.** None. Such realms are not recorded by sender, so a station hosts up to one quota of them in all, besides the quota of each member.
