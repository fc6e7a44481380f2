# A burst, a leader's death and slow receivers together

**Problem.** `workloads/incident.toml` at its small size (60 organizations, 180 nodes on 24 of 32 cores) had a burst delivery p99 of 14 s and took 14 s to catch up.

**Method.** An instrumented build logged every pull with its source, every assignment and every report, and the latency timeline left out the faulted paths.
All runs below are on an otherwise idle 32-core AMD EPYC VM, and none had a violation.

## The storm was inside the organizations

The guess was that members pulled from the new leader. They did, once, 40,000 to 180,000 events in all. But **followers pulled from their own gateways**: up to 1.07 million events
in 2 s, which is all that they had to apply, for as long as the burst lasted, and sometimes before any fault.

A follower that lacks one run of a realm pulls it. The copies that arrive during the pull follow the gap, so they were dropped and became the next gap. At 4,200 events/s a
copy arrives during every pull. A pulled event is read, encoded, decoded and reduced instead of appended, so the 24 cores saturated, the station fell behind, and its runs grew
beyond the 512 events above which nothing was copied. That put every follower into the same state.

| Option | Drawback |
|---|---|
| Pull beyond the announced head | Ends only if no copy arrives while the last page is applied |
| Pause the copy stream during the pull | One realm delays all others on that follower |
| Keep the early runs as frames that carry their own dictionary values (built) | Up to 16 MiB per gateway, and a few more literals in the stored records |

Only the last was built. Runs of up to 4,096 events are now copied too, except in a replay.

## Slow relays and slow targets

Only targets could report a relay, after 1 to 1.5 s, and one report replaced it. A slow *receiver* therefore replaced its healthy relay, and could become the relay itself.
The station now sends an empty request behind each relay's runs, which the released build answers too, and compares the delay with that of the other relays, because a burst delays all of them.
A report serves its sender directly, and only most of a group replaces the relay.

With 300 single-node servers short of CPU time (`bench evidence`), a threshold of 200 ms and twice the median replaced 3 healthy relays in one run, and 240 ms and three times replaced 7 and 0.
A relay is now replaced only while its probe is unanswered. That last change was not measured at this size.

A relay also dropped the runs that it had received but not applied when it was dismissed or its station's session ended. It now forwards them.

## Results

| Build | Burst delivery p99, ms | Commit p99, ms | Catch-up, s | Events pulled by followers | Server cores | Steal, cores |
|---|---|---|---|---|---|---|
| The tick and the probes | 11,665, 1,073 | 1,868, 487 | 13.1, 1.9 | 8.1, 2.4 million | 18.1, 14.9 | 0.5, 0.24 |
| Plus early runs, copied bursts and withdrawn targets | **1,139**, 373, 537 | **799, 391, 774** | 2.8, 1.6, 1.9 | Under 0.1 million | 16.9, 14.6, 14.2 | 0.02 or less |
| Limit | 750 | 200 | 10 | | | |

The changes of the second row were not measured one by one, and the rows ran on different machines.

**The workload still fails**, in all three runs on the commit and delivery p99 outside the burst (483 to 872 ms against 300). From about second 30 commits stall for 0.5 to 1 s while half the cores are idle.
The 180 nodes have written about 10 GB to one disk by then, which is where [write-back.md](write-back.md) found that disk's limit. That cause is inferred: the disk was not sampled.

## The full size

72 server machines, one run each, with 36 and 45 cores of steal time.

| Build | Delivery p99 | Catch-up | Largest node | Commit p99 |
|---|---|---|---|---|
| The second row above | 119 s | 181 s | 6,692 MiB | 0.9 s |
| Plus one budget for the unsent pages of all callers | 52 s | 94 s | 1,960 MiB | 12.8 s |

The live path is already near saturation in the burst, before the crash. Then all 300 members pull from the station's nodes, which sent 10 GB each, and 40% of the pages that were served
were never received by a waiting request. Each caller had a memory limit, and the node had none.

The budget bounds memory but does not remove the cause: a member asks other members only when the station fails, not when it is slow. [pull-storm.md](pull-storm.md) has the redesign.
