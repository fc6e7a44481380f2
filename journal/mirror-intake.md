# The mirror's intake as a state machine

## Problem

Every delivery passes through the intake. Its state was in `IntakeQueue`, `LiveRuns`, `ReorderBuffer` and `SiblingReaders`, behind nine locks, and only one of its rules had a test without a network.
The aim was also 15 allocations and 3 KB of disk writes per delivery, from 84 and 5.6 KB. **That aim is missed**: the profile shows why a rewrite of the intake cannot reach it.

## Profile

`b4a6c969`, `sparse.toml` scaled to 16 organizations, 23,108 samples with call graphs, on a loaded machine. Percent of all server CPU:

| Gateway | | Followers | |
|---|---|---|---|
| Rules, state digests and prefetching | 3.3 | Appending records, index entries and deltas | 3.3 |
| Encoding and storing | 1.8 | Evidence: decoding, hashing, storing and lookups | 2.1 |
| Signatures, some of them the station's | 4.9 | Parsing frames, and prefetching | 1.1 |
| Hashing entries and bodies; evidence lookups | 2.6 | Listeners | 0.6 |
| Checking and storing pushed evidence | 2.4 | Reading sockets and TLS, with Raft's frames | 3.2 |
| Decoding runs | 1.0 | | |
| Writing copy frames, before TLS | 0.7 | | |
| **Queue, reordering, locks and admission checks** | **1.2** | | |

The allocator takes 6.2% of all samples, spread over hundreds of callers; the largest is rustls's receive buffer, with 1.0%. No caller in the intake exceeds 0.2%.
So the code that a state machine replaces is about 1% of the cost, and frames were already decoded once. What remains is the fixed cost of a batch: cold code, and 19 µs per signature batch.

## Design

`MirrorIntake` owns the queue, the readers' state, the budgets of deferred runs, the writers and the reorder buffer. Its actions carry the runs, so verifying and applying happen outside of it, on whichever thread gave the input.

| Option | Verdict |
|---|---|
| One task owns the machine, and all others send it messages | Not built. A replay applies pages on several threads, and each page would cross the runtime's thread twice more. Seven synchronous queries would become round trips |
| The machine decodes, verifies and applies through a trait | Not built. A batch of 16 MiB would own the machine for over 100 ms, during which no socket could queue a frame |
| **One lock around the machine, held only for bookkeeping** | Chosen, as for `CatchUpMachine`. A chunk takes it three times |

The old buffer recorded a claim and inserted its run under one lock. An action runs outside of it, so the run is now inserted first, and removed if the claim is refused. The other order could leave a run without a claim forever.

## Measurements

Each ratio is deliveries per CPU-second of two federations of 16 organizations that ran at the same time.

| Change | Ratio | Delivery p99, ms | Load average | Kept |
|---|---|---|---|---|
| The machine, with a batch on every second tick, against `b4a6c969` | 1.023 | 475 to 512 | 140 | Yes |
| Only the second tick | 1.018 | 305 to 319 | 163 | Yes |
| The same with `--subscriptions 10`; **both sides passed**, with a commit p99 of 125 ms | 1.040 | 142 to 159 | 194 | Yes |
| Defer up to 64 KiB instead of 32, and keep 128 KiB on the runtime's thread instead of 64 | 1.026 | 455 to 459 | 196 | Not yet |
| Followers without readers apply every 2.5 s instead of every second | 1.019 | | 174 | Not yet |
| Followers store bundle parts without decoding, hashing or encoding them ([patch](experiments/copied-parts.patch)) | 0.995, 1.018 | | 144, 195 | No |

Except where noted, neither side passed its limits on the loaded machine, and differences under 2% mean little. The last row needs a second message for siblings and 1.6% more bytes to them, for the 1% that the profile predicts.

[One patch](experiments/larger-intake-batches.patch) has the two changes that are not kept yet, with 128 KiB only for a batch of two ticks, and with 2 s. It passed the engine's and the federation's tests, and before the change to raft-rs the three checks.
**They stay out.** Measured alone near the latency limits, the gateway's part gave 1.005 and 1.010, and the follower's 0.976 over 10 s and 1.004 over 24 s.
The first would delay deliveries and commits in a burst, where the full size misses its limits, and the second would delay erasure and lengthen a takeover.

## Loading stored evidence

A follower stores a copied bundle without checking it, and loads it when the signer first posts to the own station or appears in a subscription. That took 1.8% of all CPU. Each bundle was loaded alone,
its id was hashed again, and so was its proof, which shows nothing without the signature that a trusted load skips. A proposal's bundles now load together, without those hashes.
Loading for Raft entries fell from 1.45% to 0.87% of the samples, and two pairs gave 1.000 and 1.014.

## The mirror's checkpoint

In a run of 75 s with one checkpoint, writing it took 0.5% of all CPU on the followers, including the state deltas that it applies. Short runs therefore hide little.

## Followers

The goal was that a follower does almost nothing for a realm that nobody reads there. **It is missed.** Copies cost the followers 7% of all CPU, and about 3% more in sockets.

| Option | Why it was not built |
|---|---|
| Store the frames, and apply a realm when it is read | A checkpoint or an erasure applies them within 60 s, so the work only moves. The upper bound of 1.07 came from applying them after the measurement |
| Append the gateway's bytes unchanged | Followers already decode no entry. Filling in a template is 0.6%; the index, deltas, redactions and page cache stay |
| Install the gateway's checkpoints and segments as files | The only design that removes the work. Logs diverge at each failover and pull, so each would need a full transfer, and a follower's files can hold the only copy of a commit |

With subscribers, copies cost a follower about the same. Its extra CPU goes to rendering events (4.4% of all), applying each Raft entry at once (2%) and syncing floors (2%).
With [huge pages](huge-pages.md) and subscribers, the followers take 37% of all CPU: 7.1% for copies, 6.0% for applying Raft entries, 4.9% for TLS and Raft's messages, 3.0% for the log without the device,
and 7% in socket calls and wake-ups. No part has a step above 1%. At the full size, writing into new pages of the page cache adds 3%; [direct writes](tick.md) gained 1% there.
The intake's two reader states are now one. The two in `realmlog-consensus` remain.
