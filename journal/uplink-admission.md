# Admission that follows the link

**Problem.** In `backlog-uplink`, two persons' agents offer 300,000 events to a station with a link of 70 Mbit/s, and are revoked after 4 s. The station committed over 30,000 of them, about 20 s of its spare link.
Everyone's receipts and forwarded events waited behind those deliveries. The [limit per person](overload-control.md) follows the CPU, so it did not prevent this.

The aims were a commit p99 for other people of 1 s, and better 150 ms. **The first is met and the second is missed.**
All runs are on a shared 32-core machine at a load of 30 to 170, with at most 0.5 cores of steal time, and none had a violation. Without the flood the p99 is 120 to 140 ms.

## Design

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| The signal | Probes behind the queued frames, at the busiest 2 to 7 peers, of which most must be late | The longest send queue: one slow receiver throttles everyone. Any send queue: the kernel and the network hide megabytes |
| Who waits | Only persons with over an eighth of the others' delivery cost | Everyone, fairly: the backlog of an outage could then not use the [followers' links](catch-up.md) |
| Where | Before the signature check | After it: the waiting events time out and are verified again |
| A peer's message | Waits only if it holds no light person's event | Waiting if most of it is heavy, which was built first: a message is answered whole, so light persons timed out with it |

## Results

Each figure is one run, and rows include those above them. From the fourth row on, the benchmark ran at nice -10, as did the second unchanged run.

| Change | Commit p99, ms | Worst half second, ms |
|---|---|---|
| None | 17,826; 19,268 | 19,530; 21,365 |
| A rate that grows by 25% per 50 ms, and falls in proportion to the delay | 1,106 | 2,048 |
| Growth by 10%, a pause during delay, and several probes in flight | 453 | 926 |
| Probes that skip the own tick, no decrease for a short delay, and a revoked signer's cost of one lookup | 447 (1,540 at nice 0, when the p99 before the flood was up to 545) | 807 |
| Revoked signers wait for the persons' window at once, with both experiments below | 373; 401 | 803; 926 |
| With the offloading of delayed streams | 467 | 1,012 |
| Without the bundle experiment, and with the last two rules for light persons, at a load of 200 | 516 | 1,012 |

The revoked signers' window lowered the p99 of the seconds after the revocation from about 350 to about 150 ms.
`backlog-no-limit` had 569 ms before and 444 after. There the limit costs the flood over half of its commits, because the rate starts low.

## What failed

- **Fast growth.** A queue shows about 400 ms after its cause, and a probe shows a queue of 1 s only after 1 s. The rate reached five times the spare link first.
- **Timeouts used up turns.** In a simulated link, a person who offered twice as much as another got 48 commits against 1,094. See [the fair queue's fix](bugs/large-transaction-starves.md).
- **A busy machine looks like a full link.** At a load of 80 and without any limit, the second version held the flood to 2,000 events/s. Hence the third row's changes.
- **A revoked person became a light one**, whose protection switched the limit on in `bench revocation`. Its saturated CPUs held the other persons to the lowest rate, and their quiet agents' p99 rose from 315 to 1,966 ms.
  A person who has been heavy no longer counts as light. The p99 is then 1.06 times that of the control run again, as against 1.05 before all changes and 6.4 with this fault.
- **Charging a signer's first event for its bundle** ([patch](experiments/bundle-delivery-cost.patch)) left the worst half second unchanged.
- **Looking up a revoked signer's events without checking their signatures** ([patch](experiments/unverified-revoked-lookups.patch), with its test) cut the checks from 629,000 to 34,000 and saved no measurable CPU time.
  A leader needed 18 µs per event before and 19 after at a load of over 100. At a lower load the unchanged build needed 15, and the patched one 16 under a profiler. With AVX-512 IFMA, signatures are about 13% of a refusal.
  The rest is a flat profile of copying, HTTP and cache misses in the tables of 16,384 waiting requests. The patch may pay on other CPUs.

## What stands in the way

- **The first second.** The link is 500 ms behind although the limit has released about 1 MB, and the peak moves with the flood's start. Inferred: an event has no person, and so no cost, until its signer's bundle is in the cache,
  and the flood's hundreds of agents have never written. Charging all such events to one placeholder would close this, but would also pace the new keys of a mass rotation, and was not tried.
- **Refusals are paced, not cheaper.** Answering on arrival from the ledger would skip the queues, but only for the own realms, and nothing would then keep the flood off the event loop.
- **Saturated CPUs** at the leader or at most receivers hold heavy persons to the lowest rate while a light person writes. All their agents share that wait.
- **A flood at another organization's station** is slowed there only in the messages that hold nothing else.
