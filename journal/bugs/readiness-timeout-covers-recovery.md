# A case gave a whole recovery the timeout of a process start

**Found by** one error of `recovery_archive/unlisted_volumes_exceed_budget` in CI, beside other builds.

**Symptom.** The node that was restarted during its recovery was not ready within 30 s, and logged nothing. It had applied 123 Raft entries.

**Cause.** A recovering node is ready only once it signs. So `wait_until_ready`, with its default of 30 s, covered the import of the remaining volumes, while the case allows a recovery 60 s.
That import goes from about entry 57 to about entry 170, and logs nothing in between.

| Condition | Result |
|---|---|
| 64 repetitions, up to 18 at once, load average 70 | All pass, and are ready 5 to 19 s after the restart |
| The server shares one core with 2, 4 or 6 busy loops | Ready after 19, 27 and 36 s. The applied index never stands for more than 5 s |
| The unchanged case with 6 busy loops | The error of CI, at entry 133 |

No run stalled, for disk space or otherwise. CI's run left no trace of its progress, so its cause is inferred from the equal symptom.

**Replacement.** The product is unchanged. The node must still complete the recovery without an operator.

| Limit after the restart | Before | After |
|---|---|---|
| Without a new Raft entry | 30 s | 15 s |
| Until the node is ready | 30 s | 60 s, as for the uninterrupted recovery |
| Until the second `station recover` has returned | 90 s | 60 s |

The replacement passes with 6 busy loops. It fails after 15 s if a FIFO in place of an archive object blocks the recovery.
