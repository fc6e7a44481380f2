# A repeated `finish-move` advised copying the original again

**Found by** a model acting as tester.

**Symptom.** On a copy whose move had finished, the error said to run `begin-move` on the original and copy it again. That would replace what the node had committed since.

**Cause.** The digests are deleted when the move finishes, and their absence was taken for an early copy.

**Fix.** Digests are checked only for sealed data. For an unsealed log that is no copy, the error says to start the node.

**Cost.** None.

**Test.** The move test in `crates/realmlog/tests/system/disk_recovery.rs` repeats the command.
