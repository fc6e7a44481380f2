# A change of leader during a realm's return counted as lost history (partly fixed)

**Found by** a model that tested the fixes of transfers. The fix of A6 introduced it; 3790743 does not have it.

**How it showed.** The realm got a generation, so a receipt's commit number failed as `min_commit`. While a member was down, the realm took no commits.

**Cause.** A partly imported realm lacks commits that the station once certified, like one that awaits dropped commits after a recovery. The new leader treated it as the latter.

**Fix.** A realm without the mark of a recovery is left to the transfer's job if its mirror ends in a transfer to this station.

**Still open.** The case failed 1 of 3 runs with the fix. By reading, a new leader whose own mirror has not reached the transfer still makes that mistake, so the decision must come from the replicated state.

**Test.** `stress/returning_realm_counts_as_lost`, listed as intermittent.
