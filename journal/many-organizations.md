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

## One realm at 2,000 events/s

| `realmlog bench wide` | Station egress over direct fan-out | Delivery p99 | Slowest with a dead, a withholding relay |
|---|---|---|---|
| 100 organizations, idle 8-CPU VM | 0.10 | 150 ms | 0.18 s, 1.29 s |
| 300 at 500 events/s, the same VM, saturated | 1.24 | 7.2 s | 2.5 s, 4.0 s |
| 300, load average up to 800 | 1.07 | 8.4 s | 12.6 s, 19.7 s |
| 300, load average 28 before the run, with the change below | 0.060 | 173 ms | 0.34 s, 1.45 s |

Relaying collapsed when the members were short of CPU. A member that is 1 s behind bypasses its relay and pulls, which adds load. It now first processes the frames that
it has received. The last run also had a quieter machine, so it does not show that this prevents the collapse; a relay that is itself slow is still bypassed.

## Idle

`realmlog bench idle` with 299 peers and 2,000 realms: 0.75% of a core and 68 MiB over 20 s, and 1.33% and 68 MiB over 30 s on a slow 8-CPU VM.
