# A second recovery hid a fork, or never ended

**Found by** a model acting as tester.

**Symptom.** A skipped member first reported in the recovery after the one that had reopened its realm. The [halt for a reused key epoch](second-restore-reuses-key-epoch.md) forces such a recovery.
The member stayed on the lost history, and `doctor` passed on both sides. If it had taken the realm over, both stations confirmed commits, or its report failed with `wrong_previous_hash` for ever.

**Cause.** A station that did not sign yet compared no hashes. A [first fix](forked-transfer-has-two-stations.md) sent no proof, and left out stopped realms, so a repeated report tried to import the conflicting log.

**Fix.** Before it signs, a station compares the hashes at positions that an earlier recovery may have reused, also in a stopped realm. It keeps each conflict in memory and sends the proof once it signs. After a restart or an election, the new session repeats the comparison.

**Cost.** One page request for each reopened realm and reporting node.

**Tests.** `forks/reused_key_epoch_hides_fork` and `forks/second_recovery_hides_member_fork`.

**What remains**, from reading. If the leader or the new station stops between the realm's stop and the proof, the new station's `doctor` does not warn. The former station's still fails.
