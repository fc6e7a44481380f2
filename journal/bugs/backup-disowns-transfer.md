# A station restored from a backup of 0.1 disowned its transfer

**Found by** a model acting as tester: `upgrade/pre_upgrade_backup_disowns_transfer`, which is also the test.

**How it showed.** Neither the former station nor a new member could read the realm.

**Cause.** Version 0.1 kept no record of a transfer. The key that had certified it was retired before the backup, so the recovery did not take that tenure back either.

**Fix.** A recovery accepts the tenure if the peer holds a confirmation of its transfer under a key whose commits the recovery accepts anyway.

**Cost.** One request per such tenure.

**No fix.** If the station never ran a later version with that key, no confirmation exists, and nothing tells the transfer from a forgery. `confirmed_transfers` supplies that fact, which `upgrade/unconfirmed_transfer_needs_operator` checks.
