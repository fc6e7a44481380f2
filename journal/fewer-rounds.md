# Fewer rounds and barriers, and a busy leader's stages

## Problem

At the full size, CPU per delivery, commit p99 and the busiest thread [missed their limits](where-time-goes.md). Profiles of three organizations of `sparse-16.toml` gave the commit path these shares:

| Part | Share of the three nodes' CPU |
|---|---|
| The log's threads on a disk: the directory's fsync 3.8, `fdatasync` 3.2, the write 2.9, the rename 1.7, `state` and the witness 1.1 | 15%; 8% at the full size |
| Verifying, admitting, assembling and answering, which is 20% of a leader | 13% |
| Applying, on three nodes | 8% |
| Raft's logic, and waking the log's thread | 3% |

Outside the log's thread no step has over 1.5%, and the log's six disk requests per batch [cannot be fewer](raft-batch-sync.md). So the changes make fewer rounds and barriers, not cheaper ones.

## Method

Two federations ran at the same time, beside builds at a load average of 180 to 430. Data was on tmpfs unless stated, which understates a round's cost.
"Wide" is `sparse-16.toml` with `server_core_limit = 28`, and "3 ms" adds `local_round_trip_ms = 3`, as between the full size's hosts. **Bold** runs passed on both sides.

## Each change by itself

| Change | Workload | Steal, cores | Deliveries per CPU-second | Commit p99, ms | Other effect |
|---|---|---|---|---|---|
| The round replaces the barrier | 3 ms | 0.1 | **1.055** | 144 to 139 | 75% fewer read rounds, 22% fewer socket writes |
| | Wide | 3.6 | 1.007 | 152 to 155 | 75% and 9% fewer |
| | `sparse-16.toml`, twice | 3.7; 4.1 | 1.003; 1.000 | 492 to 449; 295 to 354 | 57% and 3% fewer |
| Own entries wait for a peer's round | Wide, twice | 0.1 | **1.054; 1.042** | 129 to 125; 128 to 127 | 14% fewer fsyncs. Delivery p99 188 to 193; 188 to 188 |
| | 3 ms | 0.1 | **1.024** | 141 to 140 | 13% fewer fsyncs |
| | Wide, on a saturated disk, twice | 0.4; 0.1 | 0.994; 1.021 | 1,008 to 1,004; 619 to 619 | Rounds already skip ticks there |
| Both | 3 ms | 0.5 | 1.079 | 143 to 153, failing | Both sides had their worst half seconds at the same times |
| | Wide | 0.5 | **1.023** | 127 to 127 | |

[Equal builds](huge-pages.md) have differed by 3%, so the counts of rounds and writes are firmer than any one ratio.

**The barrier was nearly rejected.** Its first three pairs had slow barriers only because the machine was overloaded, and an overloaded tick flushes late in any case.
A barrier's two messages cost under 1%. The gain is the second socket write to each peer, which the forwarded events needed when they left before the round.

The earlier patch judged grants by the proposal's station time, which is stale if the leader's contacts have just expired, and ignores a jump of the clocks. The admission now reads the agreed time when the round ends, as a barrier does.
The patch also acted only where barriers were slow, and ran every sixteenth barrier to find that out. It now acts in every small paced cycle on a fast disk.

An own client's entry crosses no wide-area link. After two more ticks it is as old as a forwarded one at its station, so the slowest commits and deliveries do not change. Its own commit is up to 50 ms later.
A station that orders no peer's entries has nothing to wait for, and does not wait.

## A busy leader's stages

A stage of up to 128 KiB ran on the event loop, and the largest leaders' cycles are just below that. The limits now fall to an eighth while the loop uses 0.45 cores.
The pairs ran [six organizations](experiments/fewer-rounds/busy-6.toml) with an earlier trigger, Tokio's busy time, which includes waiting for a core and so was probably on at all six.

| Events/s | Steal, cores | Busiest thread, cores | Deliveries per CPU-second | Commit p99; delivery p99, ms |
|---|---|---|---|---|
| 9,000 | 4.6 | 0.32 to 0.23 | 0.915 | 305 to 330; 457 to 774 |
| 14,400 | 0.1 | 0.48 to 0.34 | 0.975 | 160 to 134; 240 to 215. Only the new build passed |
| 21,600 | 0.1 | 0.41 to 0.35 | 0.945 | 250 to 226; 473 to 680 |

It costs CPU, and helps only a thread that is really busy beside a free core. So the trigger is the thread's CPU time, which only the second row reaches.

`consortium.toml --size small` could not be measured beside the builds: two runs collapsed, with 12 to 16 cores running and 60 to 100 threads waiting.
Its largest leader's thread is probably not why it fails. At 21,600 events/s the largest of the six leaders has most of that load, and no thread exceeded 0.41 cores, because such cycles reach the workers by their size.
By calculation, the workload needs 16 of its 24 cores, and 25 in the burst.

## Two standbys

On an idle machine, a lone write's p99 had risen from 6 to 14 ms since 0.3.0. The excess is about one hedging delay. A standby now gets its batch together with a round, and so can acknowledge that round first.
The other follower then became a standby too, and the next entry went to nobody until hedging sent it. A standby that acknowledges before the quorum's follower now takes its role.
The cause is from reading the code, and a loaded machine could not show the difference. It applies to any station whose proposals are less than 80 ms apart.

## Allocations and bytes

[A counting allocator](experiments/fewer-rounds/allocation-counter.patch) and [its script](experiments/fewer-rounds/count_allocations.py), in one pair of the wide workload on a saturated disk, without the barrier's change:

| Per delivery | 0.3.0, with 32 organizations | Before | With own entries waiting | Target |
|---|---|---|---|---|
| Allocations | 84 | 62.3 | 61.2 | 15 |
| Their bytes | 65,000 | 53,400 | 53,700 | |
| Bytes written to disk | 5,640 | 4,700 | 4,740 | 3,000 |

**Both targets are missed.** No call site has 4% of the allocations. The ledger has 17%, cryptography 16%, the rules 14%, the station 11%, decoding 11%, and Raft 5%.
Three copies of the ledgers are about half of the disk's bytes, by estimate. The rest is the log, whose batch writes at least four blocks of 4 KiB.

## Not built

| Option | Estimate | Obstacle |
|---|---|---|
| Admit before the round, and release the result after it | The same CPU, own entries one tick sooner, and no barrier for a lone write | Every later proposal of such an entry must be bound to the ballot of its admission, also after a wait for a repeat or a transfer |
| One signature batch for a tick's events, entries and receipts | 1% | The three verifiers build their batches privately |
| A follower's log thread writes its acknowledgement to the socket | 1.3% | The connection's task owns the TLS state |
| Segments that grow into space reserved beyond their end. A restore must truncate, which frees that space, so one `fdatasync` could replace the marker | 3 to 5% | A new format, and a proof for each file system and restore tool |
| Near peers' entries also wait for a tick | 8% | Commit p99 has no slack at the full size |
