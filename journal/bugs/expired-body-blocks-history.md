# An expired body blocked the history during an unfinished recovery

**Found by** a model acting as tester. A regression of 2f504f9f.

**How it showed.** While a skipped former member was silent, `events` failed with `replica_behind` at a message that had expired before the backup.

**Cause.** Every `gone` body after the present cutoff read as `unavailable`. A longer period or a new start lowers that cutoff.

**Fix.** A recovery imports only bodies that the ledger has never stored, so the others stay `gone`.

**Cost.** One more entry read per `gone` body while a recovery awaits an organization.

**Tests.** `recovery_bodies/expired_body_blocks_history`.
