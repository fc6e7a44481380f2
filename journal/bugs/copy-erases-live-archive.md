# A trial restore or a clone erased bodies in the live archive

**Found by** models acting as testers, on real processes. A redaction in the copy zeroed the real station's only copy of a body, and the copy's volumes could halt that station.

| Case | Cause |
|---|---|
| `archive/trial_during_outage_erases_live_archive` | A lease that stood still counted as permission |
| `upgrade/trial_of_upgrade_erases_live_archive` | So did an absent one |
| `archive/corrected_clock_frees_lease` | The lease held station time, which stands still after a clock is set back |
| `archive/clone_erases_live_archive` | A station that was never recovered never read the lease |

**Fix and cost.** [Who may change the archive](../archive-ownership.md).

**Tests.** These cases, `archive/restored_station_awaits_take_over`, `archive/trial_restore_erases_live_archive`, and those of `archive_ownership/` in `realmlog-station`.
