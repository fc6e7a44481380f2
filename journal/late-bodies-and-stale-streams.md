# Readers wait for bodies, and streams say when they are stale

## Problem

A person who joined a circle of 20,000 messages and subscribed at once got about 15,000 of them without content, and the cursor moved past them.
The API passed on the ledger's `unavailable`, which meant both "being fetched" and "expired", and each SDK polled for some reads and not for others.
Separately, a stream looked idle while the realm's station was down.

## Bodies

| Option | Result |
|---|---|
| Each SDK reads such events again by id | Rejected. It is one request per event, in four clients, and plain HTTP clients stay wrong |
| The node sends the event now and its body later | Rejected. Released clients ignore the second message, and a cursor no longer says what has been received |
| **The node does not pass the event** | Chosen. Released clients become correct without a change. 0 of 20,000 messages are empty |

A stream polls the ledger, from 5 ms up to 1 s. A notification would have put work on the path that stores bodies, for a rare case.

The shared rendering of recent events covers all circles, including those whose bodies the organization never gets. It therefore cannot wait.
It stores no rendering for such an event, and a stream that needs one reads the log by itself.

A read of one event by id still returns `unavailable` after 3 s, because the header alone resolves an unknown outcome and is enough to redact.

`Event.text` is null for a body that cannot be read. Raising an error would stop every consumer at the first redaction. `Record.text` does raise,
because a nullable type would have burdened every task predicate, which only ever sees records that have a value.

## Staleness

The first guess was to report whether the gateway has a session to the station. That misses two cases: an idle session to a frozen peer stays open for 36 s,
and a follower has no such session at all.

| Option | Result |
|---|---|
| Ping every link every second | Rejected. 300 organizations would pay for it without any reader |
| A follower probes the station itself | Rejected. It says nothing about the gateway's link, which is the one that delivers |
| **The gateway probes a link while somebody asks, and followers ask the gateway** | Chosen. The probe is the existing clock request, so released peers answer it |

The bound is about 6.3 s: 2 s until the next probe, its 3 s timeout, 1 s until the next check, and the heartbeat that a change forces.
A frozen station showed after 3.4 to 4.0 s in four trials, and a killed one after 1.0 s.
The reason is a new field of `progress`, which released clients ignore. Closing the stream would have made them fail after their retry timeout.

## Console

The console kept a stream and patched its rows. It now polls one page per second and redraws it, which removed three faults at once: "live" during a replay,
rows that outlived their redaction or never appeared, and the freeze at six tabs, which is the browser's limit of HTTP/1.1 connections. The cost is up to 1 s of delay.
