# Two recoveries could draw overlapping offsets

**Found by** a model's reading of the code. It was never seen in a run: the chance was about one in a million per million commits.

**How it would show.** A token of the earlier generation is accepted, and names another event.

**Cause.** The offset came from the new key's certificate id, without regard to earlier ones.

**Fix.** A recovery draws again until its offset is 10^9 commits away from every offset that its realms have or its members remember, and replicates the seed so that a retry uses the same one.

**Test.** `generations::recovery_draws_again_if_its_offset_is_near_an_earlier_one`, with a certificate chosen to collide.

**No fix.** An earlier generation that neither the restored state nor a member holds is unknown, and tokens must stay below 2^53, so the old chance remains for it.
Deriving the offset from the key epoch would be worse: a station that restores the same `identity/` twice can use an epoch twice.
