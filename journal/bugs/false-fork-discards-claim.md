# A member's invented fork made a recovery discard confirmed commits

**Found by** a model acting as tester: `peers/false_fork_abandons_commits`, `peers/false_fork_discards_claim` and `peers/former_member_stops_recovery`.

**How it showed.** A reader answered requests for single commits with commits that it had certified itself, and requests for ranges with the station's.
The recovery stopped the realm, or exited with 0 without any of the five posts that an honest member held.

**Cause.** The search for a fork took each parent hash from a commit of any certifier, and the scan after it never checked that its pages continued that hash. The invented fork was therefore attached to a genuine claim, and merged into the honest member's.

**Fix.**

- The scan ends at the first commit that is not the child of the one before it, or that its station has not certified. It shares that check with the dry run of retired tenures.
- A stored fork has no effect on a claim that is in the log, which repairs a recovery that an earlier release has begun.
- Every holder of a forked claim is scanned, and the earliest fork is kept. A first holder could otherwise hide a transfer by starting its chain after it.

A report with a broken chain counts, with what it has proved. Failing it would let the liar block the recovery, although silence does that too.

**Cost.** One scan of a forked branch for each holder instead of one in all.

**Tests.** The three cases, the scenario `false_forks_cost_recovery_no_commit` of `check byzantine`, a row of `claims_are_settled_by_rank_before_and_after_the_import`, and the model's planted bug `AcceptsUnchainedForks`.
