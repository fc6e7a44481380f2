# The backlog of an outage

[catch-up.md](catch-up.md) has since replaced the fixed spread of this entry.

## Problem

`workloads/outage.toml` at the full size (`6391ee76`, 72 machines, 52 cores of steal time) took 23.8 s to catch up. Paths without a fault had a delivery p99 of 5.6 s, and two nodes exceeded 1 GiB.

## Where the time went

During the partition those paths were normal. All the damage came in the 22 s after the heal, and 77% of the late events had the largest station. Its leader, by thread:

| Seconds after the heal | Event loop: running, runnable | History threads: running, runnable | Applying | |
|---|---|---|---|---|
| 1 to 5 | 0.66, 0.24 | 0.89, 0.88 | Under 0.03 | It pulls its own realms and serves 100 members, on two cores, and commits less than before |
| 5 to 7 | | | | Another node leads. The run counted three handovers, and no log says whether this was one |
| 7 to 15 | 0.61, 0.11 | 0.39, 0.35 | 0.11 | The backlog commits. A follower applies five times its usual amount |
| 15 to 23 | 0.70, 0.07 | 0.31, 0.10 | 0.06 | Some members of the widest realm stay 7 s behind |

So the station has the capacity, but everything starts in the same second. Queues then exceed the 1 and 2 s after which they shed, and a live event that was shed waits among its client's retries.
With 24 organizations on one machine, the catch-up's extra work equalled 4.5 s of the normal load, and ran in 3 s of the 20 that it may take. Its profile was flat.

The 1.05 million retries are inherent: about 860,000 events are held back, and each fails once.

## Options

| Option | Verdict |
|---|---|
| A lane of lower priority at the station | Not built. Events carry no time, and a basis may be minutes old in live traffic. A held event times out at its client after 3 s, and a refused one returns as soon as any other of that client succeeds. It also does nothing for the members, which get the same commits |
| Release the backlog while the measured latency is normal | Not built. A signer sees the station's latency, but a member's intake has a lower priority and saturates first |
| A fixed limit on concurrent pulls | Not built. A pull is 3 to 5 round trips, so 16 at a time need 75 s for the largest member's 4,000 realms |
| Push all the lost evidence at the heal | Not built. It is verified at the priority of live commits |
| **Each node spreads its own share over a time that follows from its size** | Built. It needs no signal or new message, and the sum over all nodes is smooth |

- **The signer** knows the backlog for each station, because it has answered those events `unknown`. Most of the 40,000 pairs hold about 20 events, which no rate limit would spread, so a pair starts at a random time.
  Until then all its content is refused, which keeps its clients at one probe each.
- **The member** knows from the listed heads how many events it lacks. It starts each realm at a random time, and pulls a large station's realms from a follower.
- **Evidence** that was pushed into the partition counted as offered. Its next use then needed a fetch, which delays every later commit of that realm. Those offers are now withdrawn.
- **A member that returns** could become a relay of the next tree while it was thousands of commits behind.
- **A leader whose load has just risen** by half no longer hands over for its CPU or its sibling links.

The cost is that the paths which were cut recover up to 10 s later, also on idle machines.

## Results

The changes were not measured one by one. No run had a violation, and **none met every limit**.

`experiments/scale/outage-short.toml` cuts off 8 of 24 organizations for 40 s. `9b301983` and the same with these changes ran at the same time on one machine, at load averages of 250 to 320. Latencies are of the paths without a fault.

| Events/s | Commit p99, ms | Delivery p99, ms | Worst receiver, ms | Catch-up, s | Largest node, MiB |
|---|---|---|---|---|---|
| 2,000 | 651 to **179** | 999 to **270** | 1,319 to 342 | 5.1 to 10.3 | 177 to 156 |
| 2,000, started in the other order | 623 to **183** | 889 to **266** | 1,540 to 299 | 5.5 to 10.6 | 181 to 160 |
| 3,000, short of CPU time after the heal | 15,008 to 2,163 | 6,193 to 5,145 | 7,143 to 5,931 | 24.9 to 22.7 | 207 to 195 |

`partition_catch_up.py --events-per-second 4000` failed on both builds, which were late during the partition too: 9.0 and 3.6 s in the worst half second. In one more pair at 2,000 events/s, each federation got under two cores, and both collapsed before the heal.

The full size ran once with each build. The second run had other machines, no LTO and 74 cores of steal time, and used 123 server cores against 96, so it is no clean comparison.

| | Before | After |
|---|---|---|
| Delivery p99; commit p99 | 5.6; 0.79 s | 2.75; 0.72 s |
| Late commits and deliveries at the largest station | 2.6 million | 4.6 million |
| Revocation enforcement | 4.5 s | 2.3 s |
| Catch-up | 23.8 s | **34.3 s** |
| Largest node | 1,180 MiB | 1,144 MiB |
| Pages served and not received; relay reports | 43,000; 3,741 | 30,000; 1,934 |

In both runs, 99% of the deliveries of each half second before the heal had arrived about 23 s after it. The last one of the second run was at a member whose threads were runnable up to seven times as long as they ran.

## What stands in the way

- **The largest station's two cores.** Its leader uses 0.85 cores at the normal rate, and used 1.3 to 1.9 for 23 s after the heal. Its backlog and its own pulls need about 20 s of the rest, so a spread of 10 s still saturates it,
  and live events are then shed with the others. That needs less CPU time per event, or a priority between events in its queue, for which the signer would have to mark its backlog.
  In both runs the commit p99 fell from 10 s to 1 s exactly when the workload drew new ranks, so the worst delays belong to one hot realm or signer. That was not examined.
- **A backlog that the signer's gateway has not seen**, because its own organization was down or it is a new leader, is not spread.
- **`incident.toml`** at the full size missed the catch-up (18.1 s) and the worst receiver's p99. Four of the 15 slow receivers were last. The two that were examined shared a machine on which their history threads were
  runnable two to four times as long as they ran. A third of all history pages that were served never reached a waiting request. A copy with 36 organizations of one node caught up in 7.3 s and showed no stall.
- That run had 36 handovers. By reading, 30 are two for each slow receiver: a survey loads the siblings with what the leader's full link carries, not with what its peers offer.
- **A leader's restart** cannot stay within 150 and 250 ms. The old gateway closes its sessions when it stops leading, and the new one needs three round trips to connect and two to fetch the gap. That needs standby sessions.
- **The sick-leader scripts** have no valid run on raft-rs. At a load average of 475 even their control was 25 s late. `experiments/sick_leaders.sh` runs them all on a quiet machine.
