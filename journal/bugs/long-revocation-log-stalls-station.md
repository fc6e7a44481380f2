# After a restart, a long revocation log stalls the station (open)

**Found by** a model, by reading; see [revocation-memory.md](../revocation-memory.md). Another reproduced it.

**How it shows.** A partner has 800,000 entries in its revocation log. At its first contact with a restarted station, a post in an unrelated realm takes 3 to 5 s.

**Cause.** `revocation-index/` starts empty. The first use of a log reads all of it, and the station orders nothing meanwhile.

**Fix.** None was tried. It needs a durable index, or a load that the state machine does not wait for.

**Test.** `overload/long_revocation_log_stalls_station` is expected to fail.
