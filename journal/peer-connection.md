# A connection as a state machine, and hedging against a frozen node

## Problem

The connections' tasks took 12.7% of all CPU time in a profile of `sparse-16.toml`. System calls, encryption and the handlers were two thirds of that.

| Overhead | Share of all CPU time |
|---|---|
| rustls's receive buffer, which grows by 4 KiB per read and shrinks whenever it is empty | 1.0% |
| `process_new_packets`, called after each encryption only to learn the ciphertext's length | 0.35% |
| Three vectors of slices per write | About 0.4% |
| A second turn of the task after every read | Not measured |

## Options

| Option | Outcome |
|---|---|
| rustls's unbuffered API, with buffers per thread | Built. Records are decrypted in the read buffer. Sending has two more copies, both within the CPU's cache. tokio-rustls cannot hand over such a connection, so the handshake has a driver of its own |
| Records of 4 KiB | Not built. It limits the receive buffer's growth, but quadruples the records of history and copies |
| rustls's kernel API and a record layer of our own | Not built. It would save two copies and an allocation per record, and make key updates and usage limits our code |
| One timer per call instead of three | Not built: an estimated 0.1% |

`PeerConnection` holds TLS, framing, the release probe and the ciphertext that is not yet written. The send queues and pending calls stay in `Session`, because other threads add to them.

## Measurement

It was not built without the [publisher](publisher.md). Together they gave **1.036** in a pair of runs that both passed, with commit p99 at 124 and 122 ms. The publisher alone gave 1.019 on a busier machine,
so this change gains between 0 and 2%.

## A frozen node

A frozen node accepts TCP connections and answers nothing. After an election it is listed as a follower, and followers are preferred for pulls and large fetches. Each dial to it cost 1.5 s, and a request on an existing session 1.5 or 6 s.

| Change | Why this form |
|---|---|
| After 250 ms the organization's next node is dialed too | It repeats no request, and moves no load to another organization |
| A request is repeated elsewhere once its source has been silent for 400 ms, or 800 ms for a large one, despite a probe | A plain timeout of that length would repeat requests that wait for a commit or a busy source, and break "one fetch each" |
| A gateway whose session has ended is asked last for evidence | It needs no delay at all |

The silence was first measured with two timers, so a stall of the asking node counted too. It is now counted in 16 steps.
`bench evidence --servers 40` kept one fetch per object in two paired runs. In a third, on a machine so starved that the events took 38 s to commit, 0.08% of the objects were fetched twice; that was before the steps.
The servers' CPU time was 1.00, 1.07 and 0.98 times the previous build's, so nothing here brings 300 servers closer to 5 s. Their profile is flat: signatures 15%, storing evidence 6%, hashing 6%, connections 6%, serving as a relay 4%.
