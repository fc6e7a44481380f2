# An upgrade changes the cursors of a closed realm

**Found by** a model acting as tester, by reading [the fix for closed realms](closed-realm-has-two-generations.md), which causes it.

**How it shows.** A realm has a generation and is closed, and its station of 6391ee76 is recovered again. After the upgrade, the station gives that realm's commits other cursors, and answers `invalid_cursor` for those that it gave before. By reading, its upgraded and released nodes refuse each other's cursors meanwhile.

**Cause.** 6391ee76 has stored a schedule for the closed realm, and uses its offset. `read_scheduled_generation` now ignores that schedule, so the logged offset returns.

**Fix.** A recovery writes no schedule for such a realm, and a stored one is read as before. A station and its members keep the different cursors that 6391ee76 has given them.

**Test.** `upgrade/upgrade_changes_cursors_of_closed_realm`.
