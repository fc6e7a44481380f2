# A restore undid a confirmed revocation

**Found by** models acting as testers: `recovery_evidence/skipped_peer_loses_revocation`, `recovery_evidence/restore_undoes_revocation`.

**How it showed.** After `station recover` exited 0, a revoked person posted. In one form `grant revoke --wait` had listed the peer that stored the revocation.

| Cause | Fix |
|---|---|
| A peer keeps one checkpoint of each organization, and one of the recovery's new key replaced it before the recovery had fetched it | `--wait` first fetches the checkpoints of an unreported peer. A peer also keeps the last 8 checkpoints that another key has replaced, by a notice or by an entry, and returns them to a recovery |
| A revocation reached the archive only with the next round, after up to 10 minutes | While no partner is connected, a revocation starts a round within 10 s. Without partners, `--wait` waits for the archive |
| After `--skip-unreachable`, realms opened although only a skipped peer might hold a revocation | They stay closed unless the logs of heads prove that none is lost |
| A recovery did not notice a loss | The logs of heads count revocations. If they show a loss, the station signs nothing without `--skip-revocations`. `recover` always says which revocations are in force |

**Cost.** A station without a connected partner writes up to one volume per 10 s while it revokes. `--wait` can fail because of the archive.

**Tests.** `notices::checkpoint_of_a_new_key_does_not_erase_the_revocations_that_it_lacks`, the first three in `restore::revocations`, and both cases.

**No fix.** A revocation that reached no peer and no archive has no copy once the station's disks are gone. Refusing to confirm it until a copy exists would let an outage prevent revocations,
so `--wait` is the confirmation that covers a restore, and it says when no other station holds the revocation. On new machines nothing even records that it happened.
A peer of an earlier build still replaces its checkpoint when it commits an entry under the new key before it has reported.
