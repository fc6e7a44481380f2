# The cost of a planned handover

## Problem

Under the [first rule on steal time](limits-at-300-organizations.md), a leader of 300 organizations handed over about 1.5 times a second, so the cost of one
handover set the commit and delivery p99. The leader is also the only gateway, and a handover closes up to 299 organization links.

## Measurement

`sparse.toml` at 32 organizations of 3 nodes and 5,350 events/s, 40 ms apart (80 ms for 5% of them), measured for 18 s. Data was on tmpfs, on a shared 32-core machine at a load average of 130 to 200.
[A patch](experiments/handover-trace.patch) makes about four leaders hand over at the same moment every 3 s, and logs every dial and session. It selects the old or the new path in one binary.
`slow_leader_links` was not used, since its 100 ms would be part of every figure.

## Where the time went

Times are from the old gateway's loss of its role, in three runs of 32 handovers each.

| Phase | Median | 90% | 99% |
|---|---|---|---|
| The successor leads | Up to 4 ms | 6 to 9 ms | 14 to 17 ms |
| The peer has its final session | 306 to 321 ms | 494 to 510 ms | 580 to 618 ms |

The slowest delivery of a handover took 0.9 to 1.4 s, against 0.2 to 0.3 s without one. The time until the session is measured; these causes are from the code and the counts:

- A peer dials the former gateway, which redirects it: two handshakes of three round trips each.
- The successor has never had a session, so it dials node 0 of each peer. Once leaders have moved, that is usually a redirect too.
- Both ends therefore finish at about the same time, and one session replaces the other, which loses the requests and pushes in flight again. A link took 3.7 dials and 1.4 sessions.
- Commits without a session are not pushed. They wait for a subscription, a listing of heads and a pull, about two more round trips.
- The dial pacer multiplies the successor's timer lateness by 8 after every four dials. That matters little with 31 peers, and may matter with 299.

## Options

| Option | Verdict |
|---|---|
| Name the successor when the session closes | Not built: it saves the redirect, and leaves three round trips |
| Keep standby sessions between all nodes | Not built: up to nine times the connections |
| Let the former gateway relay | Not built: a second path for every message |
| **Name the successor 400 ms before the handover** | Chosen |

A follower already holds a request for the gateway until another node leads than the one that the dialer calls unreachable. A peer that gets the notice makes such a request and keeps its session.
The handshakes run during the notice period, and only the answer is left for the moment of the election. A wrong notice costs one handshake and a redirect, or at most 1 s if the named node is silent.

## Results

Three alternating pairs, without a violation.

| | Before | With the notice |
|---|---|---|
| Commit p99, ms | 317, 309, 426 | 131, 135, 131 |
| Delivery p99, ms | 594, 586, 733 | 230, 247, 251 |
| Final session: median, ms | 311, 306, 321 | 7, 5, 5 |
| The same, 99% | 618, 580, 612 | 26, 280, 26 |
| Dials per link | 3.7 | 1.02 to 1.05 |
| Server cores | 7.3, 7.1, 7.0 | 6.7, 6.7, 6.7 |

Half seconds without a handover have a commit p99 of about 123 ms and a delivery p99 of about 185 ms. The injected delay of a handshake lies wholly before the held answer, so a real network adds half a round trip to the 5 ms.
On a disk, the election adds its fsyncs. The full size was not run.

## What remains

- Two organizations that hand over within the same 400 ms connect as before, in a median of 300 ms. The experiment makes that the case for a tenth of the links, and its slowest deliveries still take up to 1.1 s.
  At 1.5 independent handovers per second it is about one link per handover.
- Pushes in flight are lost and pulled, and the former leader answers its open requests `unknown`.
- Evidence that is pushed again and cold states at the successor were not measured separately.
- Only a shutdown and an impaired CPU give notice. With a hung disk or a bad uplink the traffic already waits, and the period would add to that. A crash and a peer of an earlier release take the old path.
