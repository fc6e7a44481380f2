# An offboarding reported success despite a realm that the node does not follow

**Found by** a model acting as tester.

**How it showed.** `has_left_all_realms` was true for a member of a realm in `denied_realms`, and the command could not be repeated.

**Cause.** The realm list ignored the reported head of a denied, quarantined, diverged or `upgrade_required` realm.

**Fix.** If the node lacks reported commits of such a realm, its station is unconfirmed and the list is incomplete.

**Cost.** Every offboarding through that node stays unfinished while this lasts, because any person may be a member.

**Test.** `offboarding/offboard_omits_denied_realm`.
