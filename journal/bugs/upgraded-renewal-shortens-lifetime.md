# The first renewal after an upgrade shortened an agent's lifetime

**Found by** a model acting as tester.

**Symptom.** A 10 s grant of version 0.2.0 committed late because its node restarted. Every later renewal lasted 1 s.

**Cause.** Such a grant signs no lifetime. The file's `lifetime_ms` was limited to the time from commit to expiry, and the renewal signed the result.

**Fix.** For such a grant, the three clients and `latest-lifetime` allow a commit delay of 60 s, twice the default retry timeout. A longer `lifetime_ms` is ignored as an edit.

**Cost.** No signed data tells a late commit from an edit. An agent with such a grant can so add up to 60 s to its lifetime, once, since the renewal signs it. A grant that committed more than 60 s late still needs one renewal with `--lifetime`. `upgrade/released_agent_extends_lifetime` and `upgrade/late_released_grant_shortens_lifetime` show both.

**Test.** `upgrade/upgraded_renewal_shortens_lifetime`, `upgrade/sdk_renewal_shortens_released_lifetime`.

**Superseded** by [one replicated fact](../person-revocation.md), which closes what is open here and replaces the cases that ran an old program.
