# An upgrade changes the cursors of a closed realm

**Found by** a model acting as tester, by reading [the fix for closed realms](closed-realm-has-two-generations.md), which causes it.

**How it shows.** A realm has a generation and is closed, and its station of 6391ee76 is recovered again. After the upgrade, the station gives that realm's commits other cursors, and answers `invalid_cursor` for those that it gave before. By reading, its upgraded and released nodes refuse each other's cursors meanwhile.

**Cause.** 6391ee76 has stored a schedule for the closed realm, and uses its offset. `read_scheduled_generation` now ignores that schedule, so the logged offset returns.

**Fix.** None yet. A recovery could write no schedule for such a realm, and the read could stay as it was. The station and its members would then keep the different cursors that 6391ee76 has given them. Otherwise the changelog needs an upgrade step.

**Test.** `upgrade/upgrade_changes_cursors_of_closed_realm`.
