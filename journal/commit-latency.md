# Why `sparse.toml` misses its commit limit on one machine

## Problem

`sparse.toml --size small` had a commit p99 of 225 ms or more against 150, on an idle machine without steal time. The guesses were the ticks, and a CPU that was 85% busy. Both were wrong.

## Measurement

32 virtual AMD EPYC cores without IFMA, one virtio disk with ext4 and no journal. One run per row, with one factor changed. "One fsync" preloads a library that skips the fsync of directories, so it is an unsafe upper bound.
The probe overwrites 4 KiB and calls `fdatasync` on an idle CPU. [The scripts](experiments/commit-latency) print every column.

| Data on | Build | Commit p50; p99, ms | Deliveries per CPU-second | Raft batches/s | Probe p50; p99, ms | Disk, MB/s | Steal, cores |
|---|---|---|---|---|---|---|---|
| Disk | `e6fd68b1` | 157; **274** | 2,900 | 3,755 | 34; 63 | 210 | 0.04 |
| Disk | `b4a6c969` | 163; **270** | 2,923 | 3,558 | 36; 64 | 203 | 0.38 |
| tmpfs | `e6fd68b1` | 76; 119 | 4,000 | 5,397 | 0; 0.2 | 0 | 0.13 |
| tmpfs | `b4a6c969` | 76; 120 | 4,039 | 5,395 | 0; 0.1 | 0 | 0.30 |
| Disk, one fsync | `e6fd68b1` | 109; **266** | 3,237 | 5,154 | 5; 91 | 420 | 1.5 |
| Disk, one fsync | `b4a6c969` | 110; **279** | 3,323 | 4,849 | 4; 125 | 414 | 2.0 |

With one fsync, the p99 of each second was 122 to 155 ms for the first 7 s, and then mostly above 200 ms. A sleeping thread woke within 5 ms at p99 in every run.

## The budget

| Part of the slowest commits | ms |
|---|---|
| A round trip of 40 ms and three ticks of 25 ms, or 80 ms with shorter ticks at the distant end | 115 |
| Barrier, Raft round, jitter and waiting for a CPU | 4 |
| **On tmpfs** | **119** |
| Queueing for the disk, in the signer's round and in the station's | 84 at the median, 150 at p99 |

The rows of the first part are from the tick's policy, not measured one by one.

## Causes

1. **The disk passes about 7,500 fsyncs per second, and 5,400 batches need 10,800.** `batch-io.c` repeats a batch's system calls on 128 threads. On a loaded machine, 80% of its samples waited in `rq_qos_wait`:
   the kernel's write-back throttling admits about ten flushes and metadata writes for each flush of the device, which takes 0.7 to 1.5 ms.

   | System calls of a batch | Batches/s, two runs | Write requests per batch |
   |---|---|---|
   | Direct write only | 47,491 without pacing | 1.3 |
   | With `fdatasync` | 4,235; 3,561 | 4.4; 4.7 |
   | With the rename and the directory's fsync too | 2,893; 698 | 8.1; 12.5 |
   | The rename and the directory's fsync, without `fdatasync` | 2,057; 3,351 | 6.3; 6.2 |

2. **Write-back of the mirrors saturates it again.** The erasure pass syncs a whole mirror every 10 s once a redaction is queued, and 1% of the events are redactions. Its [pacing](write-back.md) yields only at an fsync latency that already breaks the limit.
   This cause is from reading the code; the runs show only the rate of writes and when the latency rose.

So a pass on one such disk needs both at most about 5,000 fsyncs per second and less write-back. The disk also accounts for 28% of the servers' CPU time.
Runs of 16 organizations show neither limit. Nodes with disks of their own meet neither, and have 30 ms to spare.

## The question for many machines

At the full size, commit p99 was 303 ms, against 119 on one machine without a disk. One machine cannot show whether 12 nodes that share a virtual disk, steal time, or the network between hosts adds that.
The test is [100 organizations at the full size's rate for each](experiments/scale/consortium-100-same-rate.toml) on 24 servers of 8 cores, which is the same density, once on disk and once on tmpfs, with [a probe of each delay](experiments/commit-latency/probe_host.py) on every host.

The build is `63058801` without link-time optimization. One run each, with no violation. Neither passed.

| Data on | Steal, cores: all; worst host | Deliveries per CPU-second | Commit p50; p99, ms | Delivery p99, ms | `fdatasync` p50; p99 | Wake-up delay p99 | Round trip between hosts p50; p99 |
|---|---|---|---|---|---|---|---|
| Disk | 21; 2.0 | 3,314 | 84; **161** | 196 | 0.5; 7 | 3.6 | 2.5; 22 |
| tmpfs | 20; 3.6, on a generator | 3,694 | 92; **289** | 301 | 0.05; 0.2 | 4.4 | 2.4; 33 |

**It is steal time, through the network between hosts, and not the disk.** Each second's commit p99 follows the worst host's steal time, with correlations of 0.72 and 0.76.
A round trip's p99 was 6 to 25 ms on the hosts with the least steal time, and up to 132 ms on the one with the most. A commit makes four such round trips in series: to the signer's node, its barrier, to the station, and its Raft round.
The hosts forward packets in user space, so a descheduled CPU delays all their traffic. The disk costs 10% of the servers' CPU time here.

So a longer interval between proposals, which one shared disk needs, must depend on the fsync's latency: these hosts have no time to spare for it. Only fewer round trips in series, or asking both followers at once, can shorten this tail.

## Outcome on one machine

`a35b06c9` passed three runs of three with a commit p99 of 121 to 122 ms, at 5,480 batches per second and with both fsyncs. So the conclusion that a pass needs at most 5,000 fsyncs per second was wrong, at least on that host.
That build has raft-rs, the publisher, the intake and the erasure without a sync of the mirror, and not yet the sequencer's longer interval. Which of them ended the queueing was not isolated. Their own pairs multiply to about 1.14, so most of the 1.36 is probably the disk's relief.
