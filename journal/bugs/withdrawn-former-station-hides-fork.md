# A withdrawn former station left two stations

**Found by** a model acting as tester: `forks/withdrawn_former_station_hides_fork`.

**How it showed.** A station lost its transfer, passed its branch to a third one, and was withdrawn. The first target then restored a backup with the lost transfer. Both confirmed posts, with no override.

**Cause.** The recovery asked only the former station about the transfer.

**Fix.** It [compares tenures with every organization](../one-station-per-realm.md) that reports.

**Cost.** One call to each organization for each 128 realms that came by transfer. The receiver hashes the id of each realm that it governs.

**Tests.** The case, and `forks/newer_backup_revives_tenure_after_release`.
