# Handing over from a slow or cut-off leader

## Problem

Only Raft judged a leader, and heartbeats still arrive from one that has lost its uplink, runs for a tenth of the time or loses a tenth of its packets.
The leader is also the organization's only gateway, so deliveries stopped or slowed for as long as the fault lasted, while the node reported ready.

The difficulty is the wrong handover. A leader is always busier than its followers, so whatever its own work causes looks like its fault, and then follows the leadership.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Hand over above a fixed commit latency | Flaps under overload, on a slow shared disk and with a slow peer |
| Let peers report a slow gateway | A dishonest peer could move the leadership at will. Peers of 0.3.0 report nothing |
| Forward through siblings | Covers only the uplink, and needs a second path for every message |
| All nodes probe each other continuously | By estimate 3 to 5% of a lightly loaded organization's CPU time, and followers would need links to peers |
| **Cheap symptoms on the leader start a survey by all nodes** | Eight small requests per second while there is traffic. Costs 1.8 s for two surveys |

Each rule of a survey separates the node's surroundings from its own work:

- The CPU is judged by a thread without other work. A saturated runtime does not delay it, and a quota, steal time or a stopped process does. Mild contention for a core is therefore not found.
- Round trips are discounted by the lateness of the node's own tasks.
- The leader probes witnesses over a bulk connection, as its siblings do. Its organization links also wait for ticks and for backpressure.
- An idle follower's uplink always looks better than a full one. So in the second survey the siblings echo 1.5 times the leader's traffic.
- An idle follower never reaches a CPU quota that the leader exhausts. So in the second survey the siblings [use 1.5 times the leader's CPU time](bugs/leader-health-extremes.md).
- Probes follow a fixed schedule. A throttled node that sends the next probe after an answer sends only while it runs, and looks fast.

No measurement can tell a dishonest sole witness from a broken link. The doubling exclusion bounds that: two handovers per period in a station of three.

## Results

4 organizations of 3 nodes, 40 ms apart, at 2,000 events/s, with data on tmpfs, on 5 cores of a loaded machine. One run each. "Before" is `e6fd68b1`, from earlier runs on another machine.

| Fault of the leader | Before | Delivery p99 above 250 ms for | Commit p99 after 5 s | Elections |
|---|---|---|---|---|
| No uplink | No delivery during the fault | 4.5 s | 120 ms | 1 |
| An uplink of 2 Mbit/s | Deliveries took up to 18.9 s | 4.5 s | 120 ms | 1 |
| Runs for 10 or 25 ms in 100 | Commit p99 272 to 713 ms | 2.5; 2.5 s | 119; 118 ms | 1; 1 |
| 10% packet loss | Commit p99 0.8 to 4.4 s | 4.0 s | 117 ms | 1 |
| 100 ms to both siblings | Commit p99 274 to 289 ms | 2.5 s | 118 ms | 1 |
| fsync hangs, at 10,000 events/s | Commits stopped for 3.1 s | One half second, 3.5 s after the fault | 136 ms | 1 |

A throttled follower, 100 ms to one sibling, and 20 ms per fsync on all three nodes caused no election.
Without an uplink, commits are normal after 3.5 s and deliveries a second later.

These runs used openraft and a release build. On raft-rs only a development build ran, with 10 cores of steal time, under which the delivery p99 exceeded 250 ms at times even without a fault.
The leader without an uplink and the throttled one each handed over once, and latency was back at that level after 4.5 and 5.5 s. A frozen leader delayed deliveries by up to 2.1 s.
No handover occurred in 320 node logs of other tests at load averages of 200 to 350.

## A wrong guess

A former leader first stayed unready until its symptoms ended. In a station whose siblings are 30 ms apart, one symptom never ends. It now repeats the survey instead.
