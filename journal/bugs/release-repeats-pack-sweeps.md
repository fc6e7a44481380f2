# Each release waited for hundreds of sweeps of the same packs

**Found by** a model, in a CI run on a machine with a load of over 100 on 32 cores.

**How it showed.** `history_in_a_directory_survives_crashes_and_serves_every_kind_of_read` timed out, because a node released one small span every 10 s.

**Cause.** A release earned sweeps for a quarter of the nominal span size, however few packs existed, and the next release waited until they were spent. That was 256 scans of the same packs, on a thread of low priority.

**Fix.** The credit is at most one pass over the packs.

**Cost.** None.

**Test.** `release_waits_for_at_most_one_pass_over_the_packs`. Without the fix, its three releases took 2,051 scans. With 30 or 80 ms per fsync under load, the system test failed in 5 of 5 runs before the fix, and in 0 of 2 after it.

**Not fixed.** At loads of 100 to 300, three tests that move 48 MB through a budget of 32 MiB also passed their 60 s: `realm_larger_than_the_budget_is_transferred_in`, `realm_larger_than_the_budget_is_restored_and_late_uploads_are_removed` and `realm_that_left_and_returned_keeps_its_private_bodies_although_it_exceeds_the_budget`.
The first also fails with 80 ms per fsync. A trace of that run shows the import syncing 20 to 30 files per second until the timeout, so it was slow and not stalled. The other two were not traced.
A second trace of the first, with 40 ms per fsync, took 91 s for about 3,400 fsyncs at the new station. Once the mirror was full, no phase waited for a timer. Each span of 1 MiB costs the mirror about 15 fsyncs in sequence, for a checkpoint, the compaction and merges, and each volume costs the archive about 13.
Without added latency and at a load of 95, the test took 22 s, of which a maintenance thread waited 2.4 s for a core. So the device's latency decides. Only releasing several spans per manifest would remove much of that, which was not tried.
