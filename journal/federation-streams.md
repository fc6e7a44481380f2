# Push once, pull what is missing

## Problem

A station must deliver thousands of realms to up to 299 peers with bounded memory. A peer may be slow, partitioned, restarted without its disk, or new to a realm.

## Options

| Option | Outcome |
|---|---|
| Acknowledge and retransmit per peer and realm | Not built. That state is lost with every leader change, and a new member needs a pull anyway |
| Compare bucketed digests of heads after a reconnection | Not built. Removed, refused and quarantined realms differ for ever |
| Push once, announce heads since a change cursor, let the receiver pull | Chosen. A gap, a partition and a replay share one path |

The cursor belongs to one process. After a restart or leader change on either side, all shared heads are listed again, at 73 bytes each.

Evidence pushed by stations would reach a node once per station that uses it. The signer's organization pushes it instead, and misses are
fetched one dependency level at a time. Transfers per object and node were 1.00 to 1.14 in all runs.

## Measurements

All ran on a shared 32-core virtual machine at load averages of 39 to 165, so times vary widely. Links had a 40 ms round trip.

| Case | Result |
|---|---|
| Live stream bytes per event beyond the body, `consortium.toml` small, 50,000 events/s | 374 |
| The same with 4 organizations at 2,000 events/s | 394 |
| Replay of 1 million single-event commits, both ends in one process, 4 history threads each, unpinned | 68,000, 189,000 and 324,000 events/s; 14 to 18 µs of CPU per event for both ends |
| Backlog of 3 million events and 2.17 GB in 1,000 realms, same set-up, one run | 18.7 s |
| 10 s partition, 12 processes, 5,000 events/s | 3.5, 5.0 and 5.7 s |
| 10 s partition at 10,000 events/s, before pacing, load average 145 | 15.9 s |
| 300 s partition at 2,000 events/s, one run | 45.8 s, over the 30 s target |

The last three come from `bench run`, whose catch-up time includes committing the events that clients could not submit during the partition.
After 300 s those were 282,000, and they drained at 4,000 to 14,000 per second.

That rate was the generator's. It kept at most 128 retries in flight per thread and station. In a repeat with 212,000 waiting events, all 12 nodes and
the generator on 4 otherwise idle cores, the mirrors were current after 12 s. The backlog then drained at a constant 5,400 events/s while the commit median stayed at
about 80 ms, and catch-up took 63.6 s. With a window that grows while answers are fast, and a later server build, it took 32.1 s there. Each is one run.

## Failures and wrong guesses

- An estimate on paper gave 630 bytes per event, and the plan was a signature per peer with derived Merkle paths. The stream dictionary alone met the target.
- The first replay measurement never started. The transport did not dial a node again after one failed attempt, and no test had a partition longer than the handshake timeout.
- Heads were first compared with the next two members in id order. An owner can put two silent members after each honest one, which hid a fork. Every pair now compares.
- One FIFO budget for history pages let 32 peers that never answer delay an honest gap fill by over 60 s. Each source now has a guaranteed share.
- Checking only a run's last certificate for a retired key let a run that spans a transfer extend a log under that key. Refusing all such commits would
  stop every new member of a transferred realm once the former station rotates. The stricter rule that was added is a dry run up to a valid commit under a current key.
- A proof carried every bundle that its commit named, so a station could obtain any bundle whose id it knew. Omitting unsigned bundles closes that leak,
  and makes a few proofs depend on the station's cooperation.
- Closing a session whose queue was full of proofs would have let one station disconnect two honest members for ever. Proofs are now paced.
