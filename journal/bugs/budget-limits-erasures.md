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

**Later fixes** cover [removals behind content](removal-behind-refused-content.md), [repeated redactions](repeated-redactions-use-reserve.md) and [partners' revocations](partner-revocations-on-full-station.md).
[The design](../disk-budget-design.md) lists what is open.
