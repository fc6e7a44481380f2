# A change of leader during a realm's return counted as lost history

**Found by** a model that tested the fixes of transfers. The fix of A6 introduced it; 3790743 does not have it.

**How it showed.** The realm got a generation, so a receipt's commit number failed as `min_commit`. While a member was down, the realm took no commits.

**Cause.** A partly imported realm lacks commits that the station once certified, like one that awaits dropped commits after a recovery. The new leader treated it as the latter.
The first fix told them apart by the leader's mirror, which can lack the transfer.

**Fix.** The first imported page records that the realm had been released. A leader whose mirror lacks the transfer pulls it again, and starts no generation.

**Cost.** One record per return. While a node of the station runs 0.2.0 there is no record, and the mirror decides.

**A regression.** The new recovery removed that pull, and only a copy before the commit has a record that keeps the mirror open. Without a copy, a partial import ends in the station's own
earlier tenure. The mirror took that for a realm that the station governs, refused its commits and deleted what it had, so a leader without a mirror never finished. The federation now asks the station
whether the log is such an import. Deleting the partial import would have been shorter, but it can hold the last copy of a body.

**Tests.** Each also runs as `*_uncopied`, which failed before that fix: `transfer/interrupted_return_counts_as_lost`, in which a disk budget stalls the import, and `transfer/returning_realm_counts_as_lost`, which depends on a race.
