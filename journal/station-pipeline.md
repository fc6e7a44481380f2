# The station's threads, queues and log bytes

**Problem.** One runtime thread did HTTP, TLS, admission, Raft and apply. It saturated at 10,000 to 15,000 events/s
in the main job, and a station with four cores a node used two of them.

All runs were on a shared 32-core virtual machine, most with a load average of 60 to 350. One binary gave 161,000 to
205,000 events/s within a minute, so only large differences mean anything. "Share" is the part of the main job's
profile that the affected code had before the change, which bounds the gain.

## Result

`benches/compare station --duration 3`, three rounds, with the load average falling to 22:

| Measurement | realmlog | Peer | Median ratio | Before |
|---|---|---|---|---|
| One event per request, thousands/s | 125, 134, 153 | etcd 30, 41, 45 | 3.4 | 2.3 |
| p99 at 10,000/s, ms | 22.3, 5.1, 4.7 | etcd 9.7, 6.5, 6.3 | 0.78 | 0.38; 1.5 in the quietest round |
| Batches, thousands/s | 203, 220, 195 | JetStream 189, 179, 145 | 1.23 | 0.55 |
| One hot realm, thousands/s | 287, 288, 304 | The same | 1.61 | 0.89 |

## Changes that were kept

| Change | Evidence by itself |
|---|---|
| Whole cycles, apply and receipts on worker threads; cycles that grow to 2.5 MiB; no future, channel or map entry per HTTP request | Measured only with other work. Afterwards the busiest node carried the main job's 50,000 events/s on 0.8 cores |
| Followers without readers apply 250 ms of proposals at once | Not measured alone. Apply's share went from 12.5% to 11.0% |
| Verification during the read barrier; an interval within a latency budget | Not measured alone. The calm commit p99 went from about 155 to 125 ms |
| Responses of other stations handled together | Share 1.9 to 2.5%, plus client socket writes |
| Own admissions are not verified again on delivery | Calculated: about a quarter of a gateway's signatures |
| One index lookup per group for rule V7 | No difference above the noise: 130,000 and 122,000 events/s against 135,000 and 118,000. The control still made the group's lookup |
| Nine instead of five concurrent cycles with four cores (seven chosen) | 127,000 against 104,000 events/s, one pair |
| More cycles while small ones are stalled | Not measured. Before, an fsync of 300 ms also stopped all forwarding |
| Proposal format 2 | Calculated: 235 of 840 bytes per event. A test requires 180 |

## The write-ahead log

Filling segments with zeros through the page cache was 15% of a saturated leader in one profile, nearly all of it the
first touch of fresh pages. `bench station --mode batch`, alternating, in thousands of events/s and microseconds per event:

| Variant | Events/s | CPU, three nodes |
|---|---|---|
| `O_DIRECT`, reserved space (chosen) | 202, 205, 161 | 23.2, 26.8, 29.9 |
| Page cache, reserved space | 189, 199, 210 | 27.3, 26.4, 27.3 |
| `O_DIRECT`, zero fill | 166, 181, 189 | 25.4, 29.5, 30.7 |

Wrong guess: that `O_DIRECT` would be the larger part. It shows no gain above the noise, and in one pair at 10,000
events/s its commit p50 was 12.0 against 10.2 ms. It stays because fresh pages were costly in some profiles and cheap
in others, and because it keeps the log out of the page cache. Reserving space halves the log's disk traffic.

## Building commits on several threads (lost again)

The commit "Apply large proposals on several cores, and run cycles past a stalled disk" gave parts of a proposal to free
workers. With equal settings it reached 129,000 events/s at 48 µs, and one thread 136,000 at 37 µs. The store has one lock
for its writer and its index, and the encoder's tables move between cores. Letting threads store in turns gave 169,000
and 115,000 against 130,000 and 129,000. Only a follower's hashing stayed parallel, so that it can keep up with its leader.

Doubling the cycle size gained nothing (129,000 against 130,000). The leader's profile is now flat: apply 23%,
verification 15%, admission and encoding 13%, replication and the log 15%, HTTP 10%, receipts 7%.

## Leaves per admission signature

Four organizations 40 ms apart, 40,000 events/s, about 300 admissions per cycle, one run each:

| Leaves | 1 | 4 | 16 (chosen) | 64 | 256 |
|---|---|---|---|---|---|
| Server CPU per event, µs | 121 | 111 | 114 | 109 | 99 |
| Delivered bytes per event, beyond the body | 274 | 311 | 330 | 338 | 348 |
| The busiest node's disk writes, MiB/s | 24.6 | 26.5 | 26.9 | 28.6 | 30.1 |

A doubling costs 4 to 19 bytes on the wire, not the calculated 32, because the stream's dictionary shares the upper path.
With 13 admissions per cycle the bytes were 324, 353, 373, 383 and 383, and CPU time showed no trend.
Signing at 16 leaves is under 1 µs per event, so the CPU differences above 16 are mostly noise.

## Fair shares

Shares were keyed by the bundle that a request named, which anyone can name. Keying by the *verified* signer fails too:
every member of a realm can replay that signer's events. A connection cannot be claimed, so shares are now divided first
by connection and then by named signer. Requests that fit in the next cycle skip the fair queue, since their order does not matter.

## Signatures verified twice in `bench revocation`

The station was not the cause. When the lagging peer reconnected, it was sent heads that included unpublished commits,
pulled those, and then received them by push as well. One run with 50,000 queued events counted 3,700 repeats before
the fix, and five runs, up to 5 million events, counted 0 after it.

The live p99 is 0.3 to 1.4 s with or without a revocation, so its ratio ranged from 0.52 to 3.76 in those five runs. Before all
of these changes it was 1.2 to 2.4 s. Why it is often near the 1 s shedding limit was found later: see [revocation-backlog.md](revocation-backlog.md).

## Not built

Each has a share of under 1% in the main job: a read barrier carried by the append, Raft payloads without copies,
suppressed heartbeats under load, and one signature batch for clients' and peers' events together.

[station-throughput.md](station-throughput.md) has the later measurements on a quiet machine.
