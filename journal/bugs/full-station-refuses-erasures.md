# A full station refused erasures, and one request used up their room

**Found by** models acting as testers.

| Case | How it showed |
|---|---|
| `deletion/full_station_refuses_redactions` | The room between 90% and 96.5% took 1,860 of 15,000 redactions |
| `disk/batched_redactions_use_erasure_room` | 500 redactions of one message committed from one request |

**Cause.** Erasures had a fixed room, but a redaction of a short message adds more than it frees. A repetition was judged by the ledger alone.

**Fix.** The budget no longer limits erasures, and a follower that the quorum needs takes every entry. Two write classes and the margin for a segment are gone.
Instead, a full station commits only erasures that end something, which bounds them by what it stores. A second erasure of one target waits for the verdict on the first.

**Rejected.** Reserving one redaction per stored body keeps the budget, but about halves the capacity for short messages, so an upgrade would make half-full stations refuse content.

**Tests.** Both cases, `disk/ineffective_erasures_pass_full_disk` and `only_content_is_refused_at_and_above_the_budget`.

**Cost.** A station without a working archive passes its budget by the commits of its erasures: 18 of 16 MiB in the first case. `disk/start_above_budget_keeps_growing` asks for the opposite, and still fails.
A tester then found [ways beyond that bound](erasures-grow-full-station.md) and [a stall during an upgrade](erasures-stop-upgrading-station.md).
The file system's reserve still stops erasures before removals and revocations.
