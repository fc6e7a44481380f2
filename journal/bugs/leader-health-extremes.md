# The slowest leaders stayed, and busy ones handed over

**Found by** models acting as testers.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `replication/leader_with_slowest_links_stays` | From a round trip of 0.8 s on, the leader stayed and reported ready | The siblings' reports had 0.7 s to arrive. The round trip also counted as their log lag, which disqualified them | They have 2 s, and the round trip is subtracted from the lag. Round trips of 0.8, 1.0, 1.2 and 1.6 s each ended in a new leader |
| `replication/busy_leader_hands_over_under_quota` | With equal CPU quotas and overload: 4 handovers in 60 s, and a node was unready most of the time | The leader was compared with siblings that did not reach their quota | In the confirming survey each sibling raises its own use to 1.5 times the leader's. One that cannot get that is throttled too, so there is no verdict |

Reporting CPU times without a load was rejected: an idle sibling's use says nothing about what it could get.

**Cost.** A survey with a connected but frozen voter takes 2.9 s instead of 1.6 s. A CPU verdict costs each sibling 0.6 s of load, at pauses that double up to 64 s. A sibling of 6391ee76 ignores the request for it.

**Tests.** The cases, `round_trip_to_a_sibling_does_not_count_as_its_log_lag`, and a row of `leader_stays_and_surveys_rarely_unless_the_fault_is_its_own`.

**Open.** A leader that loses 10% of the packets that it sends was still the leader after 15 s in 5 of 11 runs of `replication/leader_with_packet_loss_stays`. The others took 4.1 to 14.3 s. The cause was not examined.
