# A fork whose lost commits held a transfer went unreported

**Found by** a model acting as tester.

**Symptom.** A member joined after the backup and took the realm over. The former station recovered with `--skip-unreachable --reopen-all` and committed. After the member's return both stations confirmed commits, and the member's `doctor` passed. If the realm had returned before the loss, the member did not diverge either, and the recovery could wait for its report indefinitely.

**Cause.** A station ignored every proof about a realm that it governs. A mirror ignored a conflict in an earlier tenure, even one of the present station. The recovered station compared only the highest common commit, which another station may have certified at the member.

**Fix.** The recovered station searches for a conflicting commit of its own. The present station's current key stops a member in any of its tenures. A conflict between a former station's retired and current keys is stored, and `doctor` warns. That proof is not forwarded, because it would stop a member or sibling that is replaying the tenure.

**Tests.** `forks/forked_transfer_is_unreported`, `forks/forked_return_is_unreported`.

A [second fix](forked-transfer-has-two-stations.md) stops the recovered station's history.
