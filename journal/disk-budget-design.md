# The disk budget: what is built, and the design of the rest

Five write classes each have a limit. Freeing space needs space, in amounts that have no bound.
Nothing below the first table is built or measured, unless it gives a number.

| Rule | State |
|---|---|
| 1. Only the leader refuses for the budget | Without the quota. A follower [takes the entries that fit](bugs/restarted-full-follower-stops-station.md), and an indispensable one [every entry](bugs/full-station-refuses-erasures.md) and [any snapshot](bugs/full-follower-needs-snapshot.md) |
| 2. Growth and erasure are the only classes | Built for the leader: [erasures that end something](bugs/full-station-refuses-erasures.md) have no limit, also [in a paused mirror](bugs/paused-mirror-keeps-redacted-text.md). Growth keeps its classes |
| 3. Each step of a checkpoint fits in a fixed reserve | Only [the durable seal](bugs/unsaved-seal.md) |
| 4. Snapshots and restores keep holes | Built |
| 5. Everything that grows can be archived | Not built |

## Rule 3: save a state in parts

A checkpoint writes each changed state whole beside the old one. The standby room therefore holds the largest snapshot file, which stops a station of records at 56%
(`upgrade/upgrade_refuses_posts_beside_large_state`), and erasures can use that room before the checkpoint needs it.

1. A saved state becomes a list of parts: one for settings and members, and one per range of keys of each large map. A part has at most 1/128 of the budget or 8 MiB, and splits in halves.
2. Each part records the commit number at which it was saved. Loading replays the log from the oldest of those, and applies a write to a part only if the part is older.
   The entries are committed, so the replay needs their effects and no verdicts. Effects that read another part, such as a removal that ends holds, must be stored with the commit or force both parts into one step.
3. One step writes some parts, replaces the manifest, and deletes their predecessors. It needs the room of those parts only. History is released below the oldest part.
4. The digest is compared after the replay, which checks the whole scheme at every load.
5. Old files load as one part. Parts are written only once every voter reads them, since a checkpoint is also the siblings' snapshot. That needs a state-machine level, and a store format that earlier releases refuse.

A simpler variant appends deltas and merges them. Its merge needs the whole state's room again unless it also goes by ranges, so it saves little.
Test it with a power cut between any two steps, against a state that was never saved. The standby room's checkpoint term and `CheckpointRoom` then go.

## Rule 1: a replicated quota

Each voter reports its budget less its mirror's undroppable bytes, and the leader refuses content above the smallest. Followers then take every entry.
It depends on rule 3: replicas checkpoint and release at different times, so their use differs by an amount that only bounded steps limit.
It would end `uncommitted_content_sends_no_backlog_to_a_full_follower` under a budget, since no follower has a backlog. On a full file system the backlog remains.

## Open cases that no reserve fixes

| Case | Why | Options |
|---|---|---|
| `disk/start_above_budget_keeps_growing` | It asks for a limit on the erasures of a node above its budget | A fixed reserve above the use at the start. A state that exceeds the budget could then never be deleted, so it was not built |
| `disk/full_station_misses_partner_revocation` | Each revocation is an evidence object of about 170 bytes, in both ledgers | Store runs of grant ids, 32 bytes each and once: 0.96 MB here. Confirming the checkpoint without its log would fence the events, but a recovery gets revocations back from that log |
| `transfer/full_former_station_keeps_realm` | The realm must exist twice | [Move its bodies piece by piece](message-expiry.md#transfers) |
| `disk/expired_grants_fill_budget` | Control commits cannot be archived | Rule 5 |
