# An archive round announced a time that later commits preceded

**Found by** a model that checked archive rounds for the mistake of [backups](backup-announces-uncommitted-post.md).

**How it showed.** An idle station's clock was an hour ahead during a round. The store failed, the clock was corrected, and a post was confirmed. A full member dropped it, and after a restore the realm stayed closed.

**Cause.** A round announced its cutoff, which is the barrier's time less `min_local_history`. An idle round commits nothing, so station time stayed behind, and later commits preceded the announced time until the next successful round.

**Fix.** The announced time also precedes the station time that was applied at the round's start. No later commit can precede that. A round archives the same commits as before.

**Cost.** An idle station's last commit is announced one round later. Its announced time stands still, like that of a backup. So a member that the station's last announcement has paused, and that restarts above 80% of its budget, stays paused until the round after the station's next commit.
A commit per idle round would avoid that, but would move station time to a wrong clock's.

**Test.** `recovery_archive/round_with_fast_clock_releases_later_post`.
