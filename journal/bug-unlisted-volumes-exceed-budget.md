# Open: a recovery stalls at the disk budget after a skipped volume

**Found by** a model, by reading.

**How it shows.** With a budget of 32 MiB, one damaged volume and 48 MiB of later volumes, `station recover --skip-archive --wait 10` had not returned after 150 s. The data directory peaks at 30 MiB.
A backup that version 0.2.0 wrote, without damage, did not trigger it.

**Cause.** Volumes after a skipped one are replayed without being listed, so their commits cannot leave the disk until the adoption ends.

**Not fixed.** No fix was attempted.

**Test.** `known/unlisted_volumes_exceed_budget`, expected to fail.
