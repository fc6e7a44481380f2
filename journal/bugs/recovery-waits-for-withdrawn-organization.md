# A recovery waited for a withdrawn organization

**Found by** models acting as testers: `recovery/recovery_waits_for_withdrawn_organization`, `recovery/withdrawn_member_closes_recovered_realm`, which are also the tests.

**How it showed.** The recovery never ended, and a realm whose backup named the organization stayed unreadable for good.

**Cause.** Every partner and every member had to report, but nodes refuse a withdrawn organization's connections.

**Fix.** A withdrawn organization counts as unreported only while it is a member of a closed realm, and only until the operator skips it.

**Cost.** Commits that only it holds are lost after the skip. Their tokens are refused, as after any loss.
