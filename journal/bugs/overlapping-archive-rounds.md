# Two rounds of archiving wrote empty volumes without end

**Found by** `check faults` (seeds 920003 and 920010 of 16, on 8071fe0), and repeated by `check simulate --seed 911036 --kinds realm_transfer`. The fixes of A4 and A9 introduced it; 3790743 does not have it.

**How it showed.** A realm that had returned to an archiving station never took commits again, and nothing was logged. The archive grew by thousands of objects.

**Cause.** A round ends when the last volume names the round's key epoch and revocation count, and otherwise writes an empty volume. The return of a realm and `grant revoke --wait` each run a round beside the periodic one.
After a revocation between the starts of two rounds, each found the other's volume last.

**Fix.** One round runs at a time. Comparing the counts by order would also end the loop, but would let an older round list a volume with fewer revocations last.

**Cost.** `grant revoke --wait` also waits for the round in progress.

**Test.** `archive/overlapping_rounds_flood_archive`: 24 revocations left 1,496 objects without the fix.
