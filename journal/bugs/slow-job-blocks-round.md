# One slow transfer or report blocked all later ones

**Found by** a model acting as tester: `peers/slow_member_stalls_transfers` and `peers/slow_outsider_blocks_recovery`.

**How it showed.** A non-member that reports 10,000 heads slowly keeps a recovering station from asking a member that has returned. One transfer that does not end stops every later one.

**Cause.** Both tasks started no new round until every attempt of the last had ended.

**Fix.** Each realm and each peer has a job of its own. A round waits 10 s for the jobs that it has started, and leaves the slower ones running. They are not cancelled, since an honest one can take hours.

**Test.** `peers/long_report_blocks_recovery`, and `slow_job_delays_one_round_and_is_not_started_twice`.

**Cost.** None. Three steps still wait for a slow peer: the pass for a key that was rotated after the backup, the pull of commits that a member has dropped, and the import of a page whose bodies the former station is sending.
