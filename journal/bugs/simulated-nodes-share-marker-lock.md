# A simulated node that was killed blocked all others

**Found by** `random_schedules_keep_every_promise`, with seed 8 on 1c03acf9.

**How it showed.** After a recovery, every verification of the archive hung, at two nodes.

**Cause.** A static lock guarded the writes of `archive-owner.bin`. The simulated nodes share one process, and a leader was killed while it held that lock. Separate processes were not affected.

**Fix.** Each node has its own lock. No other crate of the node has a static lock.

**Test.** That seed fails on 1c03acf9, and passes there with this change.
