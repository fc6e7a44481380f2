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

| Change | Ratio | Delivery p50, ms | Load average |
|---|---|---|---|
| The machine, with a batch on every second tick | 1.023 | 205 to 221 | 140 |

At that load neither side passed its limits, and stretched ticks hide a gain from batching.
