# Catching up at the capacity of three links

## Problem

A partition leaves two backlogs: the commits that the members who were cut off lack, and the events that clients have held. The [fixed spread](backlog.md) had moved the first to the followers,
but the leader still pushed all of the second, and every catch-up took at least 10 s. `experiments/scale/heal-uplink.toml` took 12.4 s, and 10.5 s without any limit on the links.

**The limit is about 4.4 s.** The largest station normally sends 3.4 MB/s, and the partition holds back about half of 60 s of that. Those 100 MB have three links of 8.75 MB/s, less the live traffic.

## Design

| Change | Why |
|---|---|
| A signer's backlog leaves through a window that follows the station's latency, down to a lowest rate | Only the organizations that return use it, so they yield to the others, and the station needs no second lane |
| A member that returns asks for heads instead of runs, and pulls from the followers | It is behind anyway, and its copies are about a third of the leader's bytes |
| A stream whose queue stands for 250 ms is offloaded likewise | On a full link each connection gets an equal share, so the heaviest streams starve first, unseen by the signers |
| Deferred pulls start early while the member's timers are on time | The spread is now only a deadline |
| The gaps of one listing count together, realms alternate between followers, and members are asked before the gateway | The first 2,000 events of each member came from the leader |
| A member that returns is no relay of a tree that starts afterwards | Only a tree that existed during the outage knew who had been away |
| A pushed run that lacks evidence skips the history threads while many realms are pulled | It waited behind up to 128 MiB of pages |

No rule takes a measure across receivers, so a slow or dishonest one can only offload its own stream.

## Results

The variants of one row ran at the same time on 32 cores, at load averages of 60 to 190 from other work and under 0.4 cores of steal time, with data on tmpfs and no LTO. No run had a violation. Latencies are of the paths that were never cut.

| Workload | Catch-up, s | Delivery p99, ms | Its worst half second, ms |
|---|---|---|---|
| `heal-uplink.toml`, two pairs | 12.5, 12.1 to **7.0, 7.3** | 354, 338 to **210, 224** | 541, 446 to 545, 399 |
| The same, not at the same time | 12.4 to 7.3 | 391 to 227 | 606 to 545 |
| The same without a limit on the links | 10.5 to **2.6** | 167 to 168 | 512 to 328 |
| `heal-relays.toml`: 48 organizations; not at the same time | 10.7 to **7.4** | 2,933 to **487** | 3,703 to 1,036 |
| 12 organizations, of which 4 lose power for 10 s; two pairs | 3.7, 2.9 to 4.2, 2.8 | 172, 176 to 175, 177 | 210, 438 to 283, 434 |
| `burst-uplink.toml`: three times the load for 15 s; sampled every 2 s | | | 10,878 to **675** |

Each change by itself, from one run of `heal-uplink.toml` without it. The whole design gave 7.0 to 7.3 s, and 210 to 227 ms.

| Without | Catch-up, s | Delivery p99; worst half second, ms |
|---|---|---|
| The requested offload | 11.2 | 264; 528 |
| The backlog's window, and without any spread of it | 6.7 | 561; 1,548 |
| The early start of pulls | 7.7 | 254; 561 |
| The offload of standing queues | 7.4 | 218; 717. In `burst-uplink.toml`, 10,747 |

The last two changes of the design were measured only together: in `heal-relays.toml` they took the catch-up from 10.0 to 7.4 s, and the worst half second from 2,490 to 1,036 ms. That build also had new work on admission and revocation logs. The row before them was not measured by itself.

## When CPU time is short

`workloads/outage.toml` at the small size has no limit on its links. **There the faster catch-up costs the other paths latency.**

| Build | Catch-up, s | Delivery p99; worst half second, ms | The generator's longest delay, ms |
|---|---|---|---|
| The fixed spread | 10.5, 10.6, 10.5 | 178, 207, 274; 291, 481, 672 | 81, 201, 120 |
| Without the last two changes | 6.6 | 243; 1,884 | 116 |
| All changes | 9.2, 10.9, 9.1 | 479, 2,056, 561; 1,073, 3,178, 1,507 | 560, 2,573, 779 |

The second and third runs of the first and last rows were pairs, 15 s apart. The last row's generator was late too, so its own delay is a large part of those latencies. Three runs that each left out one change had generators 1.7 to 3.9 s late, and show nothing.
The damage is in the first 2 s, when all pulls and all clients' repeats start together; which of the two matters more is not known. Each node had a scheduling group of its own, in which a low thread priority yields to no other node.

## Wrong guesses

- **That the fastest answer is the window's base.** An answer waits for a tick at each end, so on a busy machine the window stayed at its floor, and the catch-up took 22 s. The base is now the mean before the outage, and the floor is a rate.
- **That a stall of 2 s after the heal was a lack of CPU time.** Commits were on time, and the late deliveries all ended at the same instant. That pattern has not appeared since such runs skip the history threads.
- **That variants can share a loaded machine as they are.** With all nodes in one scheduling group, every build took 16 to 39 s, and was often seconds late before the heal. Those eleven runs were discarded.

## Not built

| Option | Why |
|---|---|
| Followers push runs on streams of their own | It would spare the pages, and approach the limit. It needs leases, a balancer and followers that apply at once, and a standby is 200 ms behind |
| The leader passes its frames through a follower | The benchmark does not limit sibling links, but a real node has one network interface |
| A lane of lower priority at the station | The small windows keep the station's queue short without it, also at a station of an earlier release |

## What stands in the way

- **The leader's link** still carries the backlog to the members that were never cut, and all receipts. Offloading those too shortened nothing at a threshold of 80 ms, and adds a follower's lag to their latency.
- **A signer cannot see a member's intake.** With 300 organizations most pairs hold about 20 events, which leave within a few round trips of the smallest window. By calculation the largest member then gets about 2 s of work at once. That size has not run with these changes.
- **An offload costs pages:** 9,000 instead of 1,700 in `heal-uplink.toml`, and it lasts its full time even if the backlog has ended. One run without it used no less CPU time.
- **A gateway that has restarted** has seen no outage, so it neither slows its clients' backlog nor asks for an offload.
