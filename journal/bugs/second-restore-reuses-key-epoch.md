# A second recovery from one backup reused a key epoch

**Found by** a model acting as tester.

**Symptom.** `station recover` succeeded, and the organization's writes got `checkpoint_conflict` in each realm that it had written to after the first recovery.

**Cause.** `certify` counts from the restored key epoch, and the recovery did not compare the certificates in its peers' checkpoints with its own.

**Fix.** A recovering station halts if a peer returns a checkpoint under another certificate of the current key epoch. `recover` then asks for a new key, which gets the next epoch. Only the root key can sign such a certificate, so a peer cannot forge the halt.

**Cost.** One more `request-key` and `certify`, unless the operator passes `--counter`.

**Test.** `forks/second_restore_reuses_key_epoch`.

**A second fix.** A peer that was itself recovered from its archive had the commit under the first key and no checkpoint of it, so the symptom returned (`forks/lost_checkpoint_hides_reused_key_epoch`).
A recovery now also asks each peer for the certificates of its key epoch in the frontiers of the realms that the peer governs. That costs one call per report, on channel 53.

**Open at the time.** A peer of version 0.2.0 lacks that call (`upgrade/released_station_hides_reused_key_epoch`, expected to fail). Reading the frontiers from the own mirrors would cover it, and was not tried.
The halt did occur with a peer that is only a member, one that the restored directory lacks, and a skipped one once it returned. Without any peer, a cursor of the first recovery got `invalid_cursor`.

**Since then.** `upgrade/released_station_hides_reused_key_epoch` passes, and is no longer expected to fail.
