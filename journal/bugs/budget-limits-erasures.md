# The end of the disk refused removals, and three writers passed the budget

**Found by** a model, by reading. Another reproduced each with a budget of 16 MiB and no archive.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `disk/full_station_refuses_removal` | After thousands of redactions, a removal got `storage_unavailable`, and the member kept reading | All erasures shared one limit | A removal that is valid in the realm's state has a higher limit, and the standby room holds 1 KiB per member |
| The same with three nodes | The removal got `overloaded` | The leader accepted redactions for which its followers had no room, so nothing behind them could commit | An erasure leaves room for a log segment |
| `disk/full_file_system_refuses_removal` | The same refusal with 16 MiB free | The file system's last 32 MiB were for revocations alone | Valid removals may use 24 of them |
| `disk/full_station_refuses_batched_removal` | A removal was refused with the post before it | A request keeps its order | [Undone](content-in-erasure-room.md) |
| `disk/revocations_exceed_budget` | 17.4 to 18.1 MiB, now 12.2 | Revocations have no limit | The standby room holds 1 KiB per live grant |
| `disk/checkpoint_exceeds_budget` | 17.3 MiB, now 14.8 | A changed state is written whole beside the old one | The standby room holds each ledger's largest snapshot file |

`erasures_leave_room_for_a_segment_and_removals_for_revocations` checks the first two rows quickly.
`standby_room_lowers_the_warning_and_holds_a_checkpoint` checks that a checkpoint does not count twice, and that the node warns and drops history before it refuses content.

**Cost.** Content and history stop earlier by the standby room. [Erasures do not](standby-room-refuses-erasures.md).

**Limits.** The standby room does not cover removals from single circles,
or a checkpoint of more states than any checkpoint whose file remains.

**Open.**

- `deletion/full_station_refuses_redactions`: redactions end with their room, since each appends a commit, and an event can be redacted any number of times. No fix was tried.
- `disk/full_station_refuses_batched_removal` and `full_station_commits_a_removal_behind_large_posts`: earlier content holds up a removal. Committing it alone would break the request's order once a client repeats them.
- `disk/start_above_budget_keeps_growing`: a node that starts above its budget limits no erasure. A limit would make it refuse every redaction, which is worse, so none was added.
- `disk/used_share_refuses_batched_removal`: a partner's removal is refused with an earlier post of its request that exceeds its disk share. No fix was attempted.
- `disk/partner_revocations_exceed_budget`: 30,000 revocations of a partner take a full node from 14.4 to 16.2 MiB, of which 1.7 are in the mirror. 120,000 add no more, and the station's `foreign_revocation_count` stays 0. No fix was attempted.
- `disk/full_station_misses_partner_revocation`: in that state the partner's `grant revoke --wait` exits with 6, and its events get `station_unavailable`, since the station cannot fetch their evidence.
