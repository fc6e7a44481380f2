# The publisher as a state machine

## Problem

A profile of `sparse-16.toml` gave publishing 2.1% of all CPU time, pushing evidence 0.5%, and the connections' tasks 12.7%. A station signed, encoded and wrote on every tick,
and each member then read a frame and verified a signature per station and tick. The code was about 45 methods of the federation's `Context`, with a task for publishing and one for relay plans.

## Design

`realmlog-engine/src/publisher` decides what each peer gets and when. Its driver encodes and queues the frames.

| Change | Why |
|---|---|
| A paced station holds commits until three ticks after its last publication | One signature, frame and write then serve three ticks, at both ends |
| No commit is held beyond 90 ms after an admission | The slowest paths decide p99, and the full size has only about 30 ms to spare. A congested or distant path is published as before |
| Membership changes and relayed realms are published at once, without the held runs | Clients act on the first, and the second has another hop. The largest stations always have a relayed realm, so publishing everything with it would spare them nothing |
| The tick calls the publisher just before its writes | No task is woken, and runs share the receipts' writes. A large publication still moves to another thread, and no longer holds the tick open |
| Receivers share one run, each with a bit set of its circles | Encoding no longer holds the realm's lock, and uses one buffer instead of one per peer |
| Evidence is walked and encoded once per admission for all peers | It was walked, looked up and encoded once per peer |

`EvidenceOffers` has a lock of its own, because an admission must not wait for a publication. For the same reason the intake skips the publisher's lock unless the node is a relay.

## Measurements

Two federations at the same time, against the previous build, on a machine that other work loaded. Only the third pair met the commit limit, and it includes the [connection's machine](peer-connection.md). All three had a limit of 110 ms.

| Load average; data on | Deliveries per CPU-second | Commit p99, ms | Delivery p50; p99, ms | Socket writes | Signatures made |
|---|---|---|---|---|---|
| 119; disk | 1.004 | 473 → 436 | 239 → 254; 569 → 549 | −3% | −8% |
| 160; tmpfs | 1.019 | 229 → 217 | 122 → 145; 270 → 268 | −12% | −14% |
| 194; tmpfs | 1.036 | 124 → 122 | 110 → 132; 158 → 187 | −17% | −18% |

The limit became 90 ms because 30 ms more at p99 is all that 100 organizations on many machines have to spare, and the intake takes 16 ms of it.
In the first run most events were older than 110 ms at their commit, so almost nothing was held. That is the rule's cost: an overloaded station gets no help from it.

The hold first counted from the oldest pending commit. At a fiftieth of the rate, where few commits can share a publication, delivery p50 then rose from 101 to 128 ms. At 11 events/s it was 60 and 61 ms.
It now counts from the last publication, which is the same for a station that commits in every tick. In one pair at that rate, on tmpfs, in which both runs passed, delivery p50 fell from 115 to 96 ms and p99 from 184 to 168 ms.
That cost 3% more signatures and 2.5% more CPU time per delivery. The new build also had the changes of [io-threads.md](io-threads.md), which do little at that rate.

## Not built

| Option | Why |
|---|---|
| One encoding of a run for all receivers | Each stream has its own dictionary. Without it an event takes an estimated 630 bytes instead of 374 |
| Evidence for members waits for the signer's next publication | It would often arrive after the station's run, and a miss costs far more than a write |
| The station attaches evidence to its runs, for the members that the signer names | It saves an estimated 0.17 writes per delivery at the full size. The station must then check and pay for another organization's pushes, and its leader is the busiest thread |
| Notices in the publisher | They were 0.14% of the profile, and must not wait. Their sender reads the control state, which the publisher has no other use for |
