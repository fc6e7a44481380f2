# A leader that could not read its checkpoint kept a follower out

**Found by** a model acting as tester: `damage/unreadable_leader_file_blocks_rejoin`.

**How it showed.** Reads of one old ledger file failed on the leader. It repeated a failing snapshot transfer without end, although the third node was intact.

**Cause.** Only a failed checksum caused a handover. A read error did not, in a transfer or in the verification before a recovering node is admitted.

**Fix.** Both hand over after a read error too, at most twice. The error still does not count as corruption, so no file is removed.

**Cost.** A transient read error can cause a change of leader.

**Test.** The case. It does not cover the verification before an admission.
