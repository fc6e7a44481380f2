# Two archive tests failed once each under load (open)

**Found by** a model, on a machine with a load of 60 to 100 on 32 cores. Neither run kept its nodes' logs, and neither cause is known.

| Test | How it showed | Attempts to repeat it |
|---|---|---|
| `frozen_s3_server_fails_old_reads_and_stalls_no_commit` | The read after MinIO resumed got `storage_unavailable` until its retries ended | 134 runs passed, 120 of them with 8 to 96 ms per fsync |
| `review/subscription_refetches_forever` | Its set-up waited 60 s for a release | That build had the [repeated sweeps](bug-release-repeats-pack-sweeps.md), which delay releases. 24 runs passed after their fix, at a lower load |

Nothing was changed for either.
