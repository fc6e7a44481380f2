# Refusing the programs of 0.1 and 0.2.0, and keeping their data

## Problem

About 650 lines served only running programs of 0.1 and 0.2.0, and 37 cases built one of them. The fallbacks were also a source of wrong answers,
because most took "no response" to mean "an old build, so the answer is empty":

- A 0.2.0 member does not return a closed realm's redactions, so a recovery undid them.
- A current member also sends "no response" when the caller's request quota is exhausted. A recovery took that as an empty list too. This was found
  only while deleting the fallback.

All three releases speak ALPN `realmlog/2` and send the same greeting, so a handshake cannot tell them apart. Peers of 0.3.0 must keep working.

## Telling 0.3.0 from its predecessors

| Option | Result |
|---|---|
| Offer only `realmlog/3` | Refuses 0.3.0 too, so no rolling upgrade |
| Dial without ALPN: 0.3.0 closes, and earlier releases continue | A closed connection has many causes, and an inbound peer needs a second connection to its address |
| Call channel 40 beside the normal traffic, and close on "no response" | For one round trip, an old sibling votes and an old member reports |
| **Call channel 40 first, and hold all other frames in both directions** | Chosen. One more round trip, once per process of 0.3.0. None between current nodes |

Channel 40 (station time) exists from 0.3.0 on, answers on the connection's task and has no rate limit, so 0.3.0 never drops the request. The result is cached by
TLS key, which is new in each process: an upgraded node is probed afresh, and the old one gets the upgrade message in its next handshake, which its own `doctor` prints.
A timeout caches nothing. While it waits, the prober sends keepalives, since on a slow link the response can queue behind the peer's first frames for more than the
6 s after which that peer closes the session. Held frames are limited to 16 MiB.

The first version used request id `u64::MAX`. A varint has at most 9 bytes, so every session with 0.3.0 closed at once; the test with a 0.3.0-style peer showed it.

## The machine version

The leader enabled a version only after every sibling had reported it, so 32 places outside the state machine had a second path for the time before. Each sibling that can
connect now has version 5, so the leader enables that without asking, before its first other proposal. This also covers a restored backup of an old release, and
a station with a node down. Client events are refused as retryable in that interval instead of waiting, because waiting cycles could overtake each other.
Version 6 still needs every sibling's answer.

## Fixtures

| Option | Result |
|---|---|
| A tar file of the directories, as for the storage formats | A node detects the copy by inode and birth time, and demands a recovery. That repairs or hides most upgrade bugs |
| `node begin-move` before packing | It changes the files, and is not the upgrade that operators run |
| **An ext4 image without a journal, trimmed and compressed with xz** | Chosen. The nodes start as after a reboot. It needs root and a loop device |

Most images have 19 to 33 KB; that of 0.3.0 has 146 KB, and one with 40 MiB of filler 754 KB. They are written with the clock in January 2025, because station time never
goes back, and their grants do not expire. A fixture holds one state, so the cases lost the `--control` variants that differed before the upgrade.

The case with 105,000 records would need over 6 MB for signatures alone. It reaches the same state, a station that grew without standby room, by lowering the budget.

## What stays

- Everything that reads old data: the version checks inside the state machine, the `Legacy*` commands, and the old storage and manifest formats.
- The batch lengths in a forwarded message's last item, which 0.3.0 sends and expects.
- The station's refusal of a hold that has already ended. Clients send no version, so an old one cannot be refused.

## Found on the way

A station is restored from a backup of 0.1, which has no record of its own earlier transfer, and skips the realm's new station. It then refuses that realm's history until
its operator adds the commit to `confirmed_transfers`, which `doctor` says. 0.3.0 behaves in the same way.
