# The client API

All figures come from a shared 32-core VM with a load average of 60 to 750, and release builds without LTO. Rates and latencies are therefore far from the hardware's, and CPU per event is noisy. Variants ran alternately; all runs are listed.

## One event per request

**Problem.** The consortium workload sends one event per HTTP request. With hyper's HTTP/2 server, a profile of the leader under `bench station` had 17.5% of its samples in `h2`, `hyper` and hash maps, and 6.4% in tokio, against 0.2% in this API's own code. Skipping the router had been the first guess, and it was not where the time went: each stream costs a task, two header maps and several allocations.

Node CPU per request for an empty batch, which measures HTTP alone (`h2load`; a socket loop for the last row):

| Server | Client | µs per request |
|---|---|---|
| hyper, HTTP/1.1 | 256 connections | 16.3, 13.9, 16.1 |
| Own loop, HTTP/1.1 | 256 connections | 11.1, 11.0, 10.0 |
| hyper, HTTP/2 | 4 connections × 256 streams | 6.2, 6.9, 5.8 |
| Own loop, pipelined HTTP/1.1 | 1 connection × 256 requests | 1.0, 1.1, 1.1 |

`h2load -m 256` over HTTP/1.1 with a request body gave 10.3 to 13.7 µs, the same as without `-m`, so it apparently does not pipeline such requests.

`bench station` at saturation, with real events:

| Transport | Leader µs per event | Generator µs per event | Events/s |
|---|---|---|---|
| HTTP/2 | 33.9, 37.0, 36.3 | 16.1, 19.6, 22.5 | 38,433, 53,665, 47,801 |
| Pipelined HTTP/1.1 | 25.2, 31.3, 27.3 | 11.7, 11.6, 12.1 | 49,014, 33,483, 49,650 |

The leader got only 1 to 2 of its 4 cores, so the rates say nothing about either transport.

**Choice.** Pipelined HTTP/1.1. Standard pipelining answers in order, so one unreachable station would block a connection for seconds. A connection per destination station avoids that but turns shared writes back into lone ones. Instead, a request may carry an id, which allows an answer out of order. The own loop accepts only the plainest form of one route and hands everything else to hyper unread, so it has no error handling of HTTP syntax to get wrong. HTTP/2 remains as `ConnectionOptions::submit_over_http2`, for proxies. Driving `h2` directly without a task per stream was not built: the profile put most of the cost in `h2` itself, not in tasks.

**Sharing socket writes.**

- `h2` flushes after each DATA frame of a few hundred bytes, and a `BufWriter` under it is flushed too. `coalescing.rs` defers the flush until other runnable tasks have had a turn. In one pair of profiles the kernel's share of the leader fell from 24.7% to 17.1%. Three pairs of whole-station CPU per event were inconclusive: 71, 64, 69 µs with it and 83, 74, 57 without.
- A pipelined connection holds output until it has an eighth of its requests in flight, for at most 4 ms. With 4 organizations 40 ms apart at 10,000 events/s, server CPU per event was 261, 274, 243 µs with it and 284, 276, 251 without; commit p99 was 1,004, 1,155, 659 ms against 758, 655, 631. On one station at 10,000 events/s, leader CPU was 97, 77, 81 µs against 86, 69, 108, and p99 32, 44, 33 ms against 40, 52, 25. The gain is within the noise, partly because the generator already sends in 2 ms ticks. Measure it again on a quiet machine, and remove it if it still shows nothing.

## Subscriptions

**Problem.** A body may be released only after a read barrier that began after it arrived, and a paused reader must cost bounded memory. A queue per subscriber would have to drop slow readers, and needs a switch from history to live.

**Choice.** A stream is a cursor into the log, polled only when its connection can send. One task makes a barrier per tick and publishes how far each realm may be read. History and live events take the same path.

`bench subscriptions --duration 5`: 10,100 streams on 1,000 connections, 100 realms, 50,000 messages/s.

| Variant | p50 ms | p99 ms | Node MiB |
|---|---|---|---|
| Each stream renders its own JSON | 549, 23, 344 | 1,540, 291, 926 | 152, 123, 141 |
| Streams of a realm share one rendering (chosen) | 33, 11, 5 | 171, 122, 122 | 115, 107, 112 |
| The same without write coalescing | 15, 5, 50 | 243, 90, 295 | 111, 104, 109 |

Each event here goes to a connection by itself, so coalescing has nothing to merge, and a lone socket write dominates the roughly 33 µs per message.

With all streams on one realm and 200,000 messages/s offered, which overloaded the machine, pausing 5 µs per woken stream after each tick gave 132,000 messages/s against 113,000 (one pair).

[subscriber-isolation.md](subscriber-isolation.md) continues with paused subscribers.

## Large inputs

Each command was timed on a local federation with 2,000 realms, 300,000 events and 100,000 records in one circle. Two stood out. Old and new ran alternately, twice, at a load average of 200.

| Command | Cause | Change | Before | After |
|---|---|---|---|---|
| `post` by realm name, mean of 30 | The name was resolved from a list of all realms | `GET /v1/realms?reference=` | 53, 47 ms | 27, 29 ms |
| `record list --prefix` | Each record decodes a chunk of 16 entries (38 µs), on a thread that serves connections | Pages of over 128 records use up to 4 pool threads | 4.7, 4.2, 8.4, 6.3 s | 2.9, 3.0, 4.7, 5.3 s |

A prefix still reads every record of the circle, because the state holds only hashed keys. An index of plaintext keys was not built.

## Decisions without measurements

- **Hidden events are omitted, not sent as headers.** Every server may see headers, but a client would learn which circles exist and who writes there. A count tells omission from loss.
- **An agent sees the names of the circles above its scope.** Its person is a member of them, and without them it could not resolve a path. It gets neither their secrets nor their events.
- **A refusal after an unknown outcome stays unknown** unless it holds for every copy. An earlier copy may still commit after, for example, `record_held`.
- **An enrolment code is a signing key.** If the server saw the code, it could substitute its own public key and have an administrator grant it, although a station alone must not create grants.
- **Absence from a mirror is not a verdict.** The first version closed streams with the final code `unknown_realm` when a node had reset its mirror. It is now `replica_behind` whenever the node had the realm during that stream or read.
