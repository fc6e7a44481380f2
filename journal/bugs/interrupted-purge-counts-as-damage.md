# A crash between a snapshot and its purge counted as damage

**Found by** a model that reviewed the use of openraft.

**How it showed.** An intact node gave up its Raft id and copied the leader's ledger again.

**Cause.** Its shorter log ended in an uncommitted entry of a higher term than the snapshot's. The inspection compared log ids, and openraft completes the purge only for a lower one.

**Fix.** The log is accepted if the checkpoint is of its lineage and covers all that the log has committed. The replica purges it before it starts Raft.

**Test.** `crash_before_the_purge_of_a_higher_term_needs_no_recovery`.

**Cost.** None.
