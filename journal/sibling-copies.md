# What a gateway copies to its siblings

## Problem

In `consortium.toml` an event is stored on 13.5 nodes, of which 7 are siblings of the gateway that verified it. Each sibling decoded the commit and
ran every rule, the reducer, the hashes and the encoder again. That was 18.8% of all server CPU, about 11 µs per event and sibling. The goal was 2 µs.
**It is missed: a sibling spends about 4.2 µs**, without receiving the frame.

## Options

| Option | Cost per event and sibling | Verdict |
|---|---|---|
| Every node verifies | 11 µs against 6.5 µs without signatures, in `live_mirror`; three times the connections | Not built as a mode |
| Siblings run all but the signature checks (the parent of `79c8904`) | 11 µs in a node | Replaced |
| Siblings decode, and skip the rules and digests | About 6 µs, from the profile | Not built: decoding, entry hashes and the encoder stay |
| Byte-identical files | About 2.5 µs, estimated | Not built. Logs diverge at each failover and whenever a follower pulls or fetches, and states and the index would still need deltas |
| **Record templates and state deltas** | 4.2 µs in a node, 2.6 to 2.9 µs in `live_mirror` | Chosen. The storage format, recovery and the pull stay as they were |

A stored record cannot be shipped as it is, because its dictionary references are distances in one log. A dictionary per frame would add an estimated
90 bytes per event on disk. A template instead names the slot of the gateway's own table, which the gateway has just looked up, and the sibling keeps
its own location for each slot. A slot with a location also proves that the sibling has that evidence, so most events need no evidence lookup.

## Measurements

All are from a shared machine at load averages of 70 to 190, where one binary varies by 30% or more.

Writing the stream costs the gateway 0.33, 0.37 and 0.51 µs per event (`live_mirror`, with and without siblings in turns). A frame has 808 bytes per event
there, with a very short body.

The redesign by itself (`79c8904` against its parent), on `experiments/soak/soak.toml` at 12,000 events/s for 10 s, in alternating runs with their setup:

| | Before | After |
|---|---|---|
| Intake threads of the 8 followers (ms) | 1,549, 1,499, 1,643 | 1,169, 1,031, 1,147 |
| Intake threads of the 4 gateways (ms) | 2,302, 2,530, 2,379 | 2,956, 2,589, 2,939 |
| Server CPU per event (µs) | 176, 167, 161 | 178, 158, 172 |

So at 1.4 deliveries per event that commit alone gained nothing in total. The stream explains about 80 ms of the gateways' rise. The same commit added the
lone prefetches described in [cache-misses.md](cache-misses.md), which may explain more.

Single profiles of the main job, each of which also includes unrelated changes:

| After | Share of server CPU | µs per event and sibling |
|---|---|---|
| Before the redesign | 18.8% | 10.9 |
| Templates and deltas | 14.3% | 7.5 |
| Deltas hashed in lanes; fewer reads per redaction | 12.0% | 5.5 |
| Misses overlapped in tight loops | 10.8% | 4.2 |

The expectation was that the rules were nearly all of the cost. Of the remaining 4.2 µs, about 0.6 are templates, 0.6 deltas, 0.5 evidence, 0.5 redactions and
late bodies, 0.4 the page cache and 0.3 the index.

## When a follower applies

A follower keeps frames for up to 1 s unless it has a reader, so that its tables stay in the cache. This and the pacing of publishing were not measured alone.
Sending copies less often than each tick would need followers to tell the gateway about their readers, and was not built.

## Cost

- A sibling no longer runs the rules a second time. It checks only that its state has the certified digest.
- A sibling stores the certificate of every run, where it used to keep one per realm and second. Its record log grew by about 4%, to the size of the gateway's.
- A new leader first applies the remaining deltas: at most those of one checkpoint interval, about 25 ms for 128,000 events.
- A run after a gap is not buffered, so a sibling pulls a busy realm until one pull ends between two frames.
