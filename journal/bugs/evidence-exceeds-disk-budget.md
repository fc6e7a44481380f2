# A peer's evidence could fill a small disk budget

**Found by** a model that read the code.

**How it showed.** Each sender's allowances start at 1 GiB and grow with time, whatever the budget is.

**Cause.** The quotas did not consult the budget.

**Fix.** Above 80% of the budget, each allowance also needs a share of the disk.

**Test.** `pushed_evidence_counts_against_the_share_of_its_sender`.

**Cost.** On a nearly full disk, the events and revocation notices of an organization that has used its share wait for their evidence.
