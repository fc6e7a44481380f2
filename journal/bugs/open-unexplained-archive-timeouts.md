# Archived reads failed once after a paused S3 server resumed (open)

**Found by** a model, on a machine with a load of 60 to 100 on 32 cores. The run did not keep its nodes' logs, and the cause is unknown.

**How it showed.** In `frozen_s3_server_fails_old_reads_and_stalls_no_commit`, the read after MinIO resumed got `storage_unavailable` until its retries ended.

**Attempts to repeat it.** 134 runs of the test passed, 120 of them with 8 to 96 ms per fsync. In nine runs with pauses of 12 to 65 s, four of them during a stream of posts, reads succeeded at the first or second attempt.
A read that may wait ignores remembered failures, so each retry reaches the store. Nothing was changed.

In nine further pauses of 3 to 25 s, 16 concurrent reads of a released post waited or failed. The first read after each pause succeeded within 0.1 s.

**A slow recovery** is finding D of [the check of 0.3](../promise-check-0.3.md). Five successive recoveries of three nodes, each of 30,000 lost events in three realms, took 3.4 to 8.7 s until every realm took a post, at a load average of about 60. That check had over ten times as many events.
