# A second recovery from one backup reused a key epoch

**Found by** a model acting as tester.

**Symptom.** `station recover` succeeded, and the organization's writes got `checkpoint_conflict` in each realm that it had written to after the first recovery.

**Cause.** `certify` counts from the restored key epoch, and the recovery did not compare the certificates in its peers' checkpoints with its own.

**Fix.** A recovering station halts if a peer returns a checkpoint under another certificate of the current key epoch. `recover` then asks for a new key, which gets the next epoch. Only the root key can sign such a certificate, so a peer cannot forge the halt.

**Cost.** One more `request-key` and `certify`, unless the operator passes `--counter`.

**Test.** `operator/second_restore_reuses_key_epoch`.
