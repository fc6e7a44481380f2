# A claim that a recovery had lost released another worker's claim

**Found by** a model that tested the first fix for lost claims. The test is `generations/concurrent_read_revives_lost_claim`, for Python and TypeScript. Rust had the same order of steps, and has no test of this race.

**Cause.** The SDKs checked the claim's commit once, and then waited for the station's time or for the writer. If another call learned of the recovery meanwhile, the event was signed on the new history, where the same attempt number was another worker's.

**Fix.** The claim's commit is checked again where the basis is chosen, and a lost one gives `version_conflict`. The first check stays, because it makes the basis cover that commit.

**Cost.** One comparison per operation.
