# A former station kept a copy for a transfer that had ended (open)

**Found by** CI, in one run of `transfer/returning_realm_counts_as_lost`: the station did not release the realm within 60 s.

**How it showed.** The station's leader changed during a copy through commit 115. The new leader copied the realm, took it over at commit 116, and transferred it away at 121.
Two seconds later it logged the copy through commit 115 again, and its governed ledger then kept events of the realm.

**Cause,** from that log only. A late repetition of the finished transfer's request seems to mark the governed copy as an incoming one, which `complete_transfers` does not release.
It is not known whether earlier builds do the same, or when the copy goes.

**Fix.** Not attempted. The station should refuse a copy for an acceptance whose transfer has committed.

**Test.** That case, which is listed as intermittent, so any of its outcomes is accepted. `transfer/interrupted_return_counts_as_lost` and `transfer/returning_realm_counts_as_lost_uncopied` still guard its original bug.
