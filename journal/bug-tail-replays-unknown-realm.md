# `tail --all` replays a realm that its node did not know (open)

**Found by** a model, as the cost of [bug-unrelated-outage-blocks-tail.md](bug-unrelated-outage-blocks-tail.md).

**How it showed.** A node has lost its mirror and floors, and the realm's station is down. A stream that starts then delivers the realm's old events once the station returns. Nothing is skipped.

**Cause.** The realm gets no cursor, and a realm without one starts at its first event, like one that the person has just joined.

**Not fixed.** Two fixes were assessed, and neither was built. Skipping by commit time loses events if the clocks differ.
Replicating the set of stations that the organization has mirrored, and waiting for their reports, blocks every such stream for good once one of them is gone.

**Test.** `known/tail_replays_unknown_realm`, which is expected to fail.
