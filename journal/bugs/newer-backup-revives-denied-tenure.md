# A newer backup revived a tenure that its station had denied

**Found by** a model acting as tester: `forks/newer_backup_revives_denied_tenure`.

**How it showed.** Both stations of a transfer were restored from earlier backups, and the former one resumed the realm. The new one then restored a later backup. Every `recover` exited with 0, and both confirmed posts.

**Cause.** A report lists only commits of the recovering station's tenures, so the former station's branch was in none.

**Fix.** The recovery [asks each former station](../one-station-per-realm.md) about its transfer, and stops the realm on a denial.

**Cost.** One call for each 128 realms that an organization has transferred to the station.

**Tests.** The case, `forks/newer_backup_revives_idle_tenure`, and the model's planted bug `RevivesDeniedTenure`.
