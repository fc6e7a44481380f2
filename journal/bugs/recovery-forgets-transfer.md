# A recovery forgot a transfer, or waited for ever for its commit

**Found by** a model acting as tester: `recovery_transfer/recovery_forgets_transfer`, `recovery/recovery_waits_for_running_peer`, which are also the tests.

**How it showed.** A realm had moved twice since the backup. `recover` exited 0 and the restored station ordered the realm again, beside its real station. In another form a running peer never counted as reported.

**Cause.** The peer stored no certificate at the transfer commit. It extended the page to a later station's retired key, which the recovery took for "nothing lost", or it could not extend the page and refused it.

**Fix.** A page that is asked to end at a transfer uses the next commit's handoff as its certificate. For peers of an earlier build, a recovery takes the part of a refused page that its own handoff certifies.

**What remains.** A peer of an earlier build still refuses the page if the restored station may see nothing after the transfer.
