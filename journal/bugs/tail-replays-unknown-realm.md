# `tail --all` replayed a realm that its node did not know

**Found by** a model, as the cost of [unrelated-outage-blocks-tail.md](unrelated-outage-blocks-tail.md).

**How it showed.** A node had lost its mirror and floors, and the realm's station was down. A stream that started then delivered the realm's old events once the station returned. Nothing was skipped.

**Cause.** The realm got no cursor, and a realm without one starts at its first event, like one that the person has just joined.

**Fix.** An annotation records each station of which the organization has mirrored a realm: at an acceptance, and otherwise within a second. `has_all_known_realms` needs their reports, so the stream waits for the station, as it does for a realm that the node stores and cannot serve.
Skipping by commit time instead would lose events if the clocks differ.

**Cost.** While every node lacks its floors, a silent station that the organization once mirrored keeps such streams from starting, until it answers, is denied or is withdrawn. Streams with saved cursors are not affected.

**Tests.** `reads/tail_replays_unknown_realm`, which requires the wait, and `reads/denied_station_blocks_tail`.
The first used to require a start during the outage without a replay. No stream can meet that: a station that is only cut off keeps committing, and without its head or a common clock, old and new events look alike.

**Open at the time.** After `--skip-unreachable`, only the skipped organization may know of a realm that began after the backup. No reachable copy names it, and [waiting for every skipped organization](skipped-outsider-blocks-tail.md) was a bug too. `reads/tail_replays_skipped_members_realm` is expected to fail.
A fix needs a stream position that names the recovery, so that the server can start a realm that returns late after its recovered commits. That changes the API and every SDK, and was not attempted.

**Since then.** `reads/tail_replays_skipped_members_realm` passes, because the list has a start marker that names the recovery. A late realm of another station remains a [limit](../limits-checked.md).
