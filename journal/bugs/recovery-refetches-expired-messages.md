# A recovery fetched expired messages back into an idle archive

**Found by** models, through intermittent failures of `recovery_archive/recovery_restores_expired_messages`. The fix in 4164e3a was incomplete.

**How it showed.** After a recovery, the station served an expired message and passed it to a new member.

**Cause.** The recovery judged expiry by the write time of the last volume. An idle station writes no volume, so a message that had expired since then counted as missing, and a member's copy went into a supplement. The next round erased it, about 50 ms later in one run. A read in between cached it for 30 s, and only then did the case fail.

**Fix.** The archive also uses the lower bound of the ledger's retention clock, which a majority of the nodes' clocks has reached.

**Cost.** None.

**Tests.** The case, which now also fails on the supplement's tombstone, and `message_that_expired_after_the_last_volume_is_not_listed_as_missing` in `realmlog-archive`.
