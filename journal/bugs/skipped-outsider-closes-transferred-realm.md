# An unfinished recovery kept later takeovers closed

**Found by** a model acting as tester: `recovery_transfer/skipped_outsider_closes_transferred_realm`, which is also the test.

**How it showed.** A station had recovered on new machines with `--skip-unreachable --reopen-all`, and the skipped organization stayed down. A realm that was then transferred to it took no commits and served no reads.

**Cause.** Only a genesis, the logs of heads or the operator gave a realm the mark that opens it.

**Fix.** After its import, a realm gets the mark if its transfer provably committed after the station began to sign. That is the proof that also spares it a generation.
