# A leader kept redacted bodies for a node that it had removed

**Found by** `check simulate --seed 56 --max-overlap 24` on f54b23a7, which a model ran.

**How it showed.** `P6 redacted_body_on_disk`: with a checkpoint every 2 s, the leader's Raft log held a body more than 80 s after its redaction. A node had received a snapshot, and was removed 0.25 s later.

**Cause.** Since 7b41d1a7, a leader keeps the entries after a snapshot until its target has them. A removed target has no matched index, so only the idle timeout of 5 minutes ended its pin.

**Fix.** A pin ends when its target leaves the membership. That includes a node that returns under a new Raft id.

**Test.** `snapshots::leader_keeps_no_entries_for_a_removed_target`, which timed out without the fix. The seed is no test, because a change of the check gave it another trace.

**Cost.** None.
