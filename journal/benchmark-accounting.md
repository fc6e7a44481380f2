# What a benchmark run counts

**Problem.** Three figures could look better than the product was, and one had to be read from a plot.

## Faults excuse only the time after their start

An event that never committed was treated as in flight until the end of the drain. It therefore overlapped every later fault, and left the p99 if its path
went through the crashed organization. A delivery that hung for 10 s before the crash left it the same way.

| Option | Verdict |
|---|---|
| Record when each event failed | Fixes refusals, but not what hangs |
| Excuse only what is younger than the latency limit when the fault starts | The figure would depend on its own limit, and a limit of 0 has no meaning |
| Count what is in flight with the time until the fault's start, and a failed event in full | Chosen. It adds about one latency's worth of short samples per fault |

## Subscribers

The main job had no readers. Each organization now can have one, for its busiest realms under the run's own arrival process.

- An existing member would be revoked or removed by churn, which draws the active keys. The subscriber is a further person.
- In every circle it would pull bodies to organizations that otherwise get none, and the CPU comparison would measure that. It joins only circles in which its organization has a member.
- `skipped_count` plus the events of a stream must equal the log's entries, but a node that wrongly skips an event would pass that check. Receipts carry a prefix of their circle instead, so the expected events are known without the node.
- The busiest realms are wider than the mean, so `subscribed_delivery_p99_ms` gives the delivery p99 of the same events.

## Real outages

The catch-up time after a real partition was read from the timeline, with the time of healing taken from the tool that healed it.

| Option | Verdict |
|---|---|
| The operator heals at the workload's scheduled time | Errors of seconds in a figure of 20 s |
| The runner executes a firewall command | Needs privileges, and does not cover a network that is cut elsewhere |
| The nodes' connection counts | Hides their time to reconnect, which is part of the figure |
| Datagrams between the server hosts, five a second | Chosen. The observed faults replace the scheduled ones, and the same accounting applies. The error is at most 0.2 s, against the product |

A lost machine could not be a `leader_crash` that lasts to the end: the last fault to end decides a path's catch-up, so it would have hidden the partition's. `node_loss` has no duration.

Between ten network namespaces, the loss, the cut and the healing were each observed within 0.35 s of the commands that caused them.

## Peers at equal settings

realmlog had 4,096 or 16,384 events in flight and a second of warm-up, the peers at most 2,048 and 200 writes. JetStream had no batches. Now each runs at its best of the same settings.
One run of 2 s each on `2f64fb5`, without IFMA, in thousands of events per second:

| In flight | 512 | 2,048 | 4,096 | 16,384 |
|---|---|---|---|---|
| realmlog, single | 57 | 114 | 153 | 209 |
| etcd | 38 | 42 | 41 | failed |
| realmlog, batches | 71 | 129 | 159 | 212 |
| realmlog, batches to one realm | 85 | 147 | 210 | 239 |
| JetStream, single | 156 | 143 | 151 | 158 |
| JetStream, asynchronous batches | 136 | 136 | 174 | 170 |
| JetStream, atomic batches | 143 | 172 | 171 | failed |
| JetStream, fast-ingest batches | 68 | 140 | 172 | 150 |

The guess was that batches would multiply JetStream's rate; they add 10%. The real flattery was concurrency: realmlog is still rising at 16,384, and below 4,096 it is behind JetStream.
The ratios fell from 4.8 to 4.1 (etcd), 1.6 to 1.3 (JetStream) and 5.7 to 4.7 (ruma, AVX2), and the p99 ratio rose from about 0.5 to 0.83. The machine and the node changed too, so the method's share is not known.
