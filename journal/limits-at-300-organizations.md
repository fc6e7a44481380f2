# The main job at its limits, with 300 organizations

## The question for many machines

One machine cannot hold 900 nodes at 50,000 events/s, and the worst waits of 6391ee76 did not reproduce on one: the catch-up after a power loss, the stall of a key rotation, and a leader on a starved host.
With followers that serve the backlog, admission that follows the uplink, revocation segments and the handover on steal time, what do `storm.toml`, `outage.toml`, `consortium.toml` and `sparse.toml` give at the full size? Is every catch-up within 30 s, and what is last now?

## Method

`bench part WORKLOAD --size full` with plain release builds, on 72 servers and 6 generators of 8 virtual AMD EPYC cores. All columns but the first ran on the same machines within half an hour. No run had a violation, and **none passed its limits**.
The hypervisors withheld 64 to 80 cores, and the generators were among the victims: their dispatch was up to 4.3 s late, which counts as latency. So differences of a quarter between two runs mean nothing.

The first column is an independent measurement of 6391ee76, on other machines. 8f410c18 has the bug fixes and none of this entry's changes. fe2f8b32 has [the catch-up](catch-up.md), [the admission](uplink-admission.md), [the segments](revocation-segments.md), and the first rule on steal time.

## Where the time goes: `consortium.toml`

| | 6391ee76 | 8f410c18, twice | fe2f8b32, twice | The limit, and how it is counted |
|---|---|---|---|---|
| Steal time, cores | 59 to 78 | 74; 80 | 64; 76 | |
| Deliveries per CPU-second | 5,290 | 6,401; 6,456 | 6,162; 5,965 | 16,700: 60 µs for the measured unit costs of signatures, hashes, TLS, messages and durable writes |
| Commit: median, 90%, 99%, ms | 91, 135, 348 | 94, 143, 301; 95, 147, 295 | 92, 133, 242; 96, 145, 309 | 47, 47, 87: a round trip of 40 or 80 ms, and 7 ms for the client's hop and a Raft round |
| Delivery: median, 90%, 99%, ms | 152, 225, 680 | 148, 199, 332; 148, 200, 319 | 147, 194, 336; 154, 208, 418 | The same |
| Delivery p99 of the median receiver, at 90%, the last, ms | 680, 766, 1,466 | 285, 449, 729; 276, 399, 618 | 295, 557, 1,745; 365, 586, 1,294 | |
| Delivery p99 in the burst, ms | | 750; 569 | 1,286; 3,654, with a late generator | |
| Handovers; opened sessions | 27 | 44, 31; 20,000, 10,000 | 226, 265; 114,000, 120,000 | |

| Share of the time before the burst, for the 300 busiest nodes; the other 600 | 6391ee76 | 8f410c18 | fe2f8b32 |
|---|---|---|---|
| Main thread on a CPU: mean (the last) | 18% (51%); 2% (12%) | 15% (36%); 2% (8%) | 14% (34%); 2% (10%) |
| Waiting for a CPU | 5%; 2% | 3%; 1% | 4%; 1% |
| Some thread waiting for the disk | 3%; 2% | 3%; 2% | 2%; 2% |
| The rest: waiting for a tick or a message | 75%; 94% | 79%; 95% | 80%; 95% |
| Cores in user code, in the kernel | 48.0, 18.8; 17.5, 15.6 | 37.7, 14.9; 13.2, 10.3 | 38.1, 14.9; 15.3, 11.8 |

**The last were last because of slower machines.** A host lost a median of 0.6 cores, 1.9 to 2.6 at 90%, and up to 4.5. The widest realm's station had 30 to 45% of the late events.

## At the limits

| | 6391ee76 | fe2f8b32, one run | Must | Why the last were last |
|---|---|---|---|---|
| `storm.toml`: catch-up after the power loss | 33.8 s | 16.4 s | 20 s | |
| Others' commit p99 beside the flood, worst half second | 4 s | **2.3 s**; under 1 s after 2 s | 500 ms | [The flood's first second](uplink-admission.md) |
| Delivery p99 in the rotation, worst half second | 9 s | 1.1 s | 2 s | |
| The slowest revocation's enforcement | 7.2 s | 0.92 s | 1 s | |
| `outage.toml`: catch-up | 25.1 s | **27.9 s**; 99% of the deliveries after 17 s | 15 s | The last event's station had a follower with 65% of steal time, and its receiver had just changed its leader. Neither was traced |
| Delivery p99 of paths that were never cut, worst half second | 10 to 20 s | **5.3 s** | 1 s | The widest realm's leader was at its 2 cores and at its uplink for 10 s, although its followers sent up to 130 and 250 MB/s |
| `sparse.toml`: deliveries per CPU-second | | 5,552 | | |

One more run of `storm.toml` was wasted: the generators' results were deleted before they had been fetched.

## Handing over on steal time

Steal time persists: after 2 s above 30%, a host averaged 36% for the next 10 s and 24% for the 20 s after that, against a median of 7%. So the first rule moved every leader whose machine had 20%, plus twice a sibling's.
**That was worse than no rule**, in both alternating pairs above. The median half second's commit p99 improved, to 184 and 204 ms from 227 and 211. But [each handover](handover-cost.md) delayed its organization by about a second,
the leaders pushed 30% more evidence, and a delivery cost 4 to 8% more. Other changes are in the same builds, but hardly acted: no stream was offloaded, and under 1,600 events were paced.

The rule now applies only to a leader that carries over 4 MiB/s, from 30% on. Those are the leaders that the other rules excuse as busy. No step waits for one follower: the standby gets an entry after at most 10 ms.

## CPU time

`sparse.toml` small on an idle machine without IFMA, alternately, three times each:

| Build | Deliveries per CPU-second | Build time, three at once |
|---|---|---|
| 6391ee76 | 3,239 with 4.5 cores of steal time; 3,993; 4,125 | |
| 803cc300 | 4,267; 4,840; 4,838 | 351 s |
| With one code generation unit | 4,197; 4,640; 4,573 | 704 s |
| Also with fat link-time optimization | 4,377; 4,659; 5,069 | 1,046 s |

Neither option gains anything, so neither is used. With this entry's other changes and the bug fixes of the same hours, d01cad9b had 4,442 and 4,303 against 4,040 and 4,030 on another machine:
1.10 and 1.07 times 6391ee76, where 803cc300 had 1.21 and 1.17. That looked like a cost of 8%. But three later pairs without steal time gave e5fc01e4 1.16, 1.09 and 1.17 times 6391ee76, or 1.17 by the medians, so most of it was the runs' spread.
The collapse under 14 cores of steal time did not repeat under `taskset` on 14 cores (docs/performance.md). That limit takes cores away evenly, whereas a hypervisor stops single threads.
In `bench replay` the station's commit p99 also rose, from 34 to about 50 ms, with and without a joining member. That was not traced either.
 A profile with 32 organizations is as flat as before:

| Leaders, 66% | | Followers, 34% | |
|---|---|---|---|
| Decoding, verifying and applying deliveries | 15% | Copies | 8% |
| Sockets and TLS | 17% | Sockets, TLS and wake-ups | 10% |
| Sequencing, receipts and applying | 13% | Applying Raft entries | 5% |
| Evidence | 4% | The log | 5% |
| The log | 3% | | |

`memmove` has 7.7%, in hundreds of places of which only TLS's has over 0.5%. The allocator has 4.4%, and signatures 9%.

## What stands in the way

- **CPU time.** No code change was made for it. Followers that only store would save at most 13%, and would need a second way to serve reads, erase and take over. The other large term is the tick, and a longer one costs the latency that is already missing.
- **The p99 without faults** follows the steal time of the servers and generators. On one quiet machine it is 120 and 176 ms.
- **After a partition,** everything for the widest realm still passes its leader's two cores and one uplink: realms with relays are not offloaded to followers.

## A second question

The first runs changed the rule on steal time and led to the notice before a handover, and their build lacked a fix of the catch-up and the budget for states. Does 2475bdfc, which has all four, remove the loss against 8f410c18, and does `outage.toml` stay within 30 s?

One run each, without a violation. **These machines had only AVX2, and the build lacked link-time optimization by mistake,** so the runs do not answer the first part.

| Workload | Steal time, cores | Result |
|---|---|---|
| `consortium.toml` | 33 | 4,055 deliveries per CPU-second. Commit p99 182 ms, delivery p99 255 ms, 1,614 at the worst receiver and 995 in the burst. 26 handovers |
| `outage.toml` | 27 | Catch-up **21.1 s**. Paths that were never cut: **10.4 s** in the worst half second, and normal after 17 s |
| `storm.toml` | 28 | Catch-up **27.6 s**. Commit p99 beside the flood **1.2 s**. Delivery p99 in the rotation 1.5 s. Slowest enforcement **1.3 s** |

Every catch-up was within 30 s, with little to spare. A restarted gateway neither paces its clients' backlog nor offloads new commits, so the catch-up after a power loss has had no change of its own.
