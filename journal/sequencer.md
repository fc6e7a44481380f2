# The `Sequencer`, fewer Raft rounds and cheap repeats

## Problem

The leader's path was a dispatcher, a task for each cycle, message and retry, and nine objects behind locks. Its order followed from `yield_now` and destructors, so only a
running cluster could test it. A profile of `sparse-16.toml` (40,543 samples of the nodes' main threads) bounded what a rewrite could gain:

| Part | Share |
|---|---|
| Client sockets and HTTP | 2.9% |
| Verification, with 0.85% for storing pushed evidence | 2.7% |
| Admission and forwarding, with 0.6% each for signing and pushing evidence | 2.5% |
| Responses of other stations | 1.8% |
| Building proposals; receipts | 1.4%; 1.3% |
| **All, with decoding and queueing** | **14.6%** |
| Of which spawning tasks and timeouts | 0.6% |

So the machine is a change of structure. CPU can only be saved by fewer rounds, and under overload by cheaper repeats.

## Design

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Ledgers and signatures | Stages that the machine hands out as actions, inline or on a worker | A trait that the machine calls: a saturated station needs several cores for them |
| Who answers a request | A table in the machine. A slot is plain data and returns with its outcome | `Arc` and a destructor, as before: safer against a lost slot, but a lock for each budget, window and request |
| Send windows | The admission gets the list of full stations | Routing on the machine's thread: one ledger lock per event there |
| A batch is undecided | Until its last slot is answered | Until each event is answered: a refused event would be free while its successor waits for a second proposal |
| Large cycles make three hops to workers | Later stages pass waiting verifications | One stage that owns the ordering state: it would be serial behind disk reads |

## What each change gains

All on a shared 32-core machine at a load of 100 to 300, with both builds running at the same time and one run per row.

| Change | Measurement | Result |
|---|---|---|
| The machine alone | `sparse-16.toml` on tmpfs; both runs pass | **1.006**; commit p99 121 ms in both |
| | The same on a disk that builds saturated; both fail | 0.973 |
| With all below | `bench station`, single and batch | 0.99 and 1.02 times the events/s; 20 and 46 MiB more |
| Small rounds skip a tick | `sparse-16.toml` on tmpfs, always skipping, with 4.7 cores of steal time; both fail | 0.69 times the fsyncs, and 2.6 times the read rounds |

## Fewer rounds

One shared disk cannot pass the fsyncs of 64 organizations ([commit-latency.md](commit-latency.md)), and separate machines have no latency to spare. So rounds skip a tick only while fsyncs are slow.
That state lasts 60 s longer, because skipping is what makes the disk fast again.

A fixed interval of 45 ms would, by calculation, give 139 ms from a distant signer and 155 ms to a distant station. An entry's admission time shows how much of its budget is spent, so an old entry skips no tick.
A wrong clock can only add or save one tick. The peers' response times were considered instead, but they are read at ticks and so are multiples of 25 ms.

At first no proposal served as the barrier, since forwarded events then waited for an fsync. **That was a loss where fsyncs are fast and barriers slow, as between machines.**
With 7 cores of steal time on tmpfs, it made 1.8 times the read rounds and 7% more socket writes. Two failing pairs gave 0.949 and 0.945, against a baseline that was not built incrementally.
The proposal [is the barrier again](fewer-rounds.md) unless the disk is slow.

## Repeats

In `overload.py --organization-count 1`, `find_original` had 27% of the leader's samples after the burst, and a repeat cost about ten new events. The repeats were spread thinly over commits that were 10 to 20 s old.

| Option | Verdict |
|---|---|
| Cache the trees of commits that were read again | One or two repeats share a commit, and the search of the index alone cost about two new events |
| Keep only the upper levels of each tree | A repeat still reads and hashes 16 entries |
| Keep whole trees and certificates of large proposals, indexed by event id (built) | About 150 bytes per event. The repeat is verified and admitted, and then neither replicated nor read |

Afterwards `find_original` was below 2.6% of the samples, and repeats stayed at 100 to 240 per second, where they had risen to 950. The same index lets a repeat wait for its pending copy.
The case itself still failed, in two runs with over 10 cores of steal time.
The next cost is `locate_commit`, at 12%: a backlog's old bases are read from the store.

## Not built

A lower priority for backlog, credits for clients, and one signature for receipts and published runs. The last has a share of 0.6%.
[Limits per person](overload-control.md) came later.
