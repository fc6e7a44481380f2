# Evidence, relays and idle cost with 300 organizations

Unless noted, each figure is one run of about 300 processes on a 32-CPU AMD EPYC VM that other work was loading too, with data on tmpfs. No finished run had a violation.

## 300 servers lack the same 10,000 bundles

| `realmlog bench evidence` | All applied | Fetches per object: most, mean | Other realm's p99 |
|---|---|---|---|
| The leader answers on its runtime threads, 1.5 s timeout | The events did not commit in 30 s | | |
| Large requests go to followers at low priority, two at a time, with 6 s | The same | | |
| The same, and the benchmark gives the station CPUs of its own (kept) | 11.5 s | 2, 1.001 | 24x |
| Kept, slow source | 19.9 s | 5, 1.002 | 19x |
| Kept, dead source | 14.6 s | 6, 1.013 | 17x, with an election |
| Kept, lying source | 10.6 s | 2, 1.10 | 5.1x |
| Kept, 75 servers on an idle 8-CPU VM | 6.8 s | 1, 1.00 | 3.0x |
| `experiments/announce-large-fan-out.patch` | 25.1 s | 1, 1.000 | 79x |

Every object was built once. The third row also stops pulling a second copy of the commits during a large fetch. The first version was never run with
reserved CPUs, so what the product changes gain by themselves is unknown.

**The 5 s, the 1.2x and the limit of two fetches are missed.** The servers use 140 to 200 CPU-seconds, which is at least 6 s on their 24 CPUs, and the station sends 3 GB of evidence.
The 2.6 to 4.8 s that the events take to commit are included. From reading the code, the other realm waits because the publisher encodes the burst 300 times while it
holds the realm's read lock, before any relay is planned. Announcing such a run instead, with evidence verified off the runtime threads (the patch), measured worse,
although under more outside load. Not tried: encoding a run once for all receivers, and serving evidence through relays.

### Second round

**Hardware limit.** Per bundle and node there are two signatures and a key (3 µs), about 45 SHA-256 blocks (2.5 µs), 1.6 KB through TLS, TCP and the page cache at both ends (3 µs), and one
event to apply (5 µs): about 14 µs on a free core, and 21 µs with both threads of a core busy. These are estimates. 3 million of them on 24 CPUs take 2.6 s, after the first commit.

| Change | Why |
|---|---|
| A burst is relayed from its first run, so members fetch from their relay | The station sent 3 GB of evidence, and its leader encoded the burst 300 times |
| An object is hashed once instead of three times, and keys are decompressed in batches | They were 16% and 8% of the profile |
| Large fetches are hashed and verified at the priority of history | They ran on the runtime thread |
| A follower waits for the commit that a request names | With a healthy source, 7% of the objects were requested twice in one run. A follower that had not applied the commit is the inferred cause |
| A large request is slow after 4 s instead of 1 s | Nodes left a busy follower for members that lacked the objects |

`--servers 75` on idle 8-CPU virtual machines, which is the same load per CPU; three alternating runs. The new build also has other speed work, and the changes were not measured one by one.

| First source | All applied, s: before | After | Most fetches: before | After | Other realm's p99: before | After |
|---|---|---|---|---|---|---|
| Healthy | 7.3, 8.1, 9.0 | 9.1, 7.4, 7.8 | 1, 1, 2 | 1, 1, 1 | 4.9, 6.0, 8.4x | 3.4, 2.3, 2.7x |
| Dead | 11.0, 10.7, 12.1 | 9.0, 8.9, 8.7 | 2, 6, 6 | 2, 2, 2 | 10.8, 9.9, 13.1x | 6.1, 4.4, 4.2x |
| Slow | 16.5, 17.4, 17.1 | 18.4, 18.9, 18.5 | 2, 2, 2 | 1, 1, 1 | 13.1, 5.8, 14.5x | 3.1, 2.5, 3.3x |
| Lying | 15.0, 13.7, 14.0 | 9.9, 11.3, 11.2 | 3, 3, 2 | 2, 2, 2 | 13.5, 6.3, 10.9x | 3.8, 2.5, 2.9x |

With 300 servers on the 32-CPU machine, healthy runs took 6.9 to 13.8 s while other work loaded it. When it was nearly quiet, a later build took 7.0 and 6.6 s (healthy), 6.3 s (dead),
12.9 s (slow) and 7.9 s (lying), with at most 1, 1, 1, 1 and 2 fetches, and the other realm's p99 at 1.4, 5.1, 6.2, 1.5 and 2.8x. The station served 0.9 to 2.0 GB.

**The fetch limits are now met; the 5 s and the 1.2x are not.** A bundle still costs 37 to 56 µs, and the profile is flat: the kernel has a quarter, much of it page faults, and no function has more than 5%.
The wrong guess was that cryptography dominated. With only 3 servers the ratio is already 1.6x, because the station orders 10,000 events and replicates their evidence in about a second.
Two jemalloc arenas instead of the default changed nothing (129 against 130 CPU-seconds), and neither did keeping the data in memory.

### Third round

300 servers on the 32-CPU VM with data on its disk. No other benchmark or compilation ran meanwhile, but tests on a few cores could.

The profile showed that about a third of the events were pulled instead of relayed. A relay needs about three times the CPU time of its targets and had the same
priority, so its targets gave up on it and pulled from the station's leader. The rows are cumulative; changes within a row were not measured one by one.

| Change | All applied, s (healthy) | Servers' CPU-seconds |
|---|---|---|
| Before, under the profiler | 8.4, 6.5 | 154, 128 |
| No evidence copy without siblings (2.3% of the profile); smaller writes (1.4%); decoding on workers; 2,048 objects at a time; pulls of over 1,024 events from followers | 7.7, 7.8; 7.7 with a slow source | 128, 137 |
| Relays verify and serve at the priority of deliveries | 4.6, 5.8 | 97, 101 |
| No report of a relay for 2 s after a large miss; larger hash and signature batches (about 1% together) | 5.7, 5.3, 5.0 | 121, 112, 106 |

- The second row gained nothing with a healthy source. The guess that fewer objects in flight would save page faults was wrong: there were 3.1 million before and after.
- Both runs of 5.8 s in this round had exactly one `BypassRelay`. It replaced a working relay, whose group then finished 1.2 s after all others.
  The first exception for this could be triggered by the relay itself, so only runs that the station has certified count now.
- One jemalloc arena seemed to save 16% of the CPU time in one run, and nothing when repeated (100 against 97 and 101 s). Four arenas (94 s) and huge pages were within the noise too.
- The priority matters where a relay competes for CPU time. A relay with idle cores gains nothing from it.

| First source | All applied, s | Other realm's p99 | Most fetches | Station's egress, GB |
|---|---|---|---|---|
| Healthy, commit 79ce6bb, alternating with the next row | 8.0, 6.8, 6.7 | 1.45, 1.14, 1.11x | 1, 1, 1 | 1.3, 1.4, 1.0 |
| Healthy, commit 634a77f | **5.4, 5.6, 6.4** | 1.12, 1.14, 1.10x | 1, 1, **2** | 0.17, 0.18, 0.24 |
| Slow, commit 634a77f | 4.84, **5.02** | 1.08, 1.08x | 1, 1 | 0.17 |
| Dead, commit 70cfd27 | **6.8** | **6.0x**, with an election | 1 | 1.4 |
| Lying, commit 70cfd27 | **7.3** | **1.57x** | 2 | 0.9 |

**The 5 s are still missed.** The servers' 24 CPUs are now the limit: a run without a straggler takes their CPU time over 24, plus 0.6 s. That time varies from 94 to 121 s.
About 17% is page faults for 40 MB per node, 10% writes to the page cache, and 14% signatures. The cause of the second fetch in one healthy run is unknown.
Not built: dictionary coding of bundles on the wire and on disk, for an estimated 8%, which changes the stored format.

## One realm at 2,000 events/s

| `realmlog bench wide` | Station egress over direct fan-out | Delivery p99 | Slowest with a dead, a withholding relay |
|---|---|---|---|
| 100 organizations, idle 8-CPU VM | 0.10 | 150 ms | 0.18 s, 1.29 s |
| 300 at 500 events/s, the same VM, saturated | 1.24 | 7.2 s | 2.5 s, 4.0 s |
| 300, load average up to 800 | 1.07 | 8.4 s | 12.6 s, 19.7 s |
| 300, load average 28 before the run, with the change below | 0.060 | 173 ms | 0.34 s, 1.45 s |
| 300, commit 70cfd27, conditions of the third round | 0.060 | 144 ms | 0.17 s, 1.40 s |

Relaying collapsed when the members were short of CPU. A member that is 1 s behind bypasses its relay and pulls, which adds load. It now first processes the frames that
it has received. The last two runs also had a quieter machine, so they do not show that this prevents the collapse; a relay that is itself slow is still bypassed.

## Idle

`realmlog bench idle` with 299 peers and 2,000 realms: 0.75% of a core and 68 MiB over 20 s, and 1.33% and 68 MiB over 30 s on a slow 8-CPU VM.

Pings were a third of the leader's time, and Raft heartbeats most of the rest. Pinging after 30 s of silence instead of 10 s gave 0.62 and 0.59% against 0.82% on one idle 8-CPU VM,
and 0.67 and 0.79% against 1.19% on another, with 69 MiB. Slower heartbeats would delay failover.

Commit 70cfd27 on the 32-CPU VM used 0.53% and 79 MiB in one run.

## Pulls during a large fetch

`bench evidence` with 300 servers, traced, on idle 32-core VMs; one run each. Relays were dismissed after 2 quiet seconds while they still waited for evidence, and targets
pulled from the station after 1 s without a run. A relay now forwards what it has received, and a target waits up to 3 s for a relay that needs the same evidence.

| First source | Station's evidence egress, GB: before | After | All applied, s: before | After | Servers' CPU-seconds, after | Other realm's p99, after |
|---|---|---|---|---|---|---|
| Healthy | 0.44 | 0.18 | 8.0 | **8.0** | 176 | 1.17x |
| Dead | | 0.18 | | **7.0** | 152 | **1.35x**, failover in 0.8 s |
| Slow | | 0.17 | | **6.9** | 147 | 1.18x |
| Lying | 1.75 | 0.39 | 10.6 | **8.5** | 156 | **1.53x** |

**The 5 s are missed in all four.** Each run takes its CPU time over 24 cores plus 0.7 to 2 s, so the source's behaviour now matters little and the CPU time per bundle decides. That time is 50% above the third round's,
which is probably the machine: with 36 servers on one 8-core VM, alternating, the released build took 15.5, 16.6 and 15.9 CPU-seconds, and this one 16.9, 16.4 and 16.5. Its profile is flat: signatures 14%,
page faults 11%, writing evidence 9%, serving as a relay 7%. The fetch logic was not rewritten as a state machine, because no measurement pointed to it.
