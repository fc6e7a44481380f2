# When the ledgers' dirty pages reach the disk

**Problem.** The main job failed at 35,000 events/s with a third of its cores idle. Sampling `/proc/diskstats`, the dirty
page count and a probe fsync beside the latency timeline showed why: every spike was a burst of 1,300 to 1,500 MB/s, during which
an fsync took over 100 ms on *every* node. At 50,000 events/s the 60 nodes write about 250 MB/s of Raft log and 500 MB/s of
ledgers to one virtual disk. The earlier guess, that only CPU limited the rate, was wrong.

Four things caused bursts: a mirror's fsync after a new realm (every 5 s under churn, on all nodes at once), checkpoints, the two
fsyncs that erase a checkpointed body (they wrote every body appended since), and the kernel's flusher at its dirty limit.

| Option | Result (shared machine, one run each, unless stated) |
|---|---|
| Plain fsync | Commit p99 266 ms at 35,000 events/s |
| `sync_file_range` in steps over 2.5 s; no fsync for a new realm on a busy mirror | 154 and 189 ms; still 1,400 MB/s when the nodes coincide |
| The same over 5 s | Saturated at 50,000 events/s |
| A pause of 24 fsync latencies per MiB | 800 to 1,100 MB/s. Latency barely rises until the device saturates, so the feedback comes late |
| Plus write-back between checkpoints, and a new message segment at each checkpoint | Quiet machine, three runs: dirty pages stay below 5.2 GB instead of 7.6. After about 12 GB the host's throughput fell to about 400 MB/s, and two runs ended with a p50 of 300 to 400 ms |
| A pause of 80 latencies, and a deadline of 30 s | Quiet machine, six runs at 40,000 and 50,000 events/s: still 600 to 900 MB/s, and three runs met the same limit after about 10 GB |
| The same without write-back between checkpoints, which commit a396377 holds | At 80,000 events/s the longest pause of 200 ms still let the ledgers take half of a throttled disk: commit p50 220 ms |
| Plus smaller steps beyond that pause (chosen) | One run at 70,000 events/s had a p99 of 143 to 208 ms once the disk was throttled. Not compared at one rate |

`posix_fadvise(DONTNEED)` would start write-back without `unsafe` code, but it evicts clean pages. It was not built.

**What this does not solve.** A 23 s run ends with much of its ledger data still in the page cache. One such disk cannot
sustain 60 nodes at that rate; a node with its own disk needs about 20 MB/s. Keeping a mirror on two nodes instead of three would
save a quarter of the ledger bytes and, by the profile, about 10% of CPU. It was rejected because a second failure would then
mean fetching every realm again.

**Cost.** A checkpoint can end 30 s later, so a crash replays more, and an erasure can wait 60 s longer.

**Who waits for it.** Two soak runs stalled for the same 60 s, so every lock that is held during the pauses was traced by reading.
Applying, reads and intake take none of them, and a stall in two runs at once points to the host. These did wait, and now suspend the pacing:

| Waiter | Waited for | For up to |
|---|---|---|
| Sending a snapshot | The leader's checkpoint in progress | 30 s |
| Installing a snapshot, or resetting a ledger | A checkpoint, then an erasure | 60 s |
| A shutdown, which fails after 20 s | A checkpoint in progress, then its own | 60 s |

The sync after a proof stays paced. The verdict takes effect and spreads without it, and a dishonest station could otherwise force a burst every 5 s.

## The sync before an erasure

The erasure pass synced a whole mirror every 10 s once a redaction was queued, so that no power loss could leave an erased body without its redaction.
With 1% of redactions that is every pass on every node, and on one shared disk it [raised commit p99](commit-latency.md) from about 125 to 250 ms.

| Option | Verdict |
|---|---|
| Erase without the sync | After a power loss the body would read as `gone` until the redaction is fetched again, which the history checker counts as a wrong answer |
| The same, and a mirror reports every erased body as `redacted` | Wrong: retention also erases single bodies, and its cutoff is unknown just after a start |
| Erase only what a checkpoint covers | An erasure could take 100 s instead of 10 |
| **List the bodies in a small synced file** | Chosen. It costs two fsyncs per pass, and only explains erasures, so a stale or damaged list cannot destroy a body |

A mirror with at most 2 MiB since its checkpoint still syncs, as does one that erases a record value: the power loss could make that value current again.

**This moves the write-back and does not reduce it.** The same bytes reach the disk at the next checkpoint, within 60 s, so a run that is shorter than that shows more of a gain than a long one.
