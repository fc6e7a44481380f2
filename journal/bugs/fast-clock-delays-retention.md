# Another station's fast clock delayed a mirror's retention

**Found by** a model acting as tester, by reading. A regression of dfcbb91.

**How it showed.** After one commit with a timestamp in the future, the mirror removed no message of any realm for an hour, and again after each start.

**Cause.** Such a commit looks like a slow clock of the own organization, during which retention did nothing.

**Fix.** Removal goes on, because a slow clock removes nothing early. Only the age marks of new bodies wait. The monotonic clock measures that wait, and the marks are dated back by it.

**Cost.** A restart during that hour loses the age that new bodies had gained, so they expire late by at most that.

**Tests.** `commit_with_a_future_timestamp_does_not_delay_retention` in `realmlog-ledger`, and `age_counts_while_the_clock_is_not_trusted` in `realmlog-store`.
