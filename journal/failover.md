# Failover after a leader's process ends

**Problem.** In the main job a new leader has 2 s from the crash to clear the backlog. With an election after 1.1 s it needs
2.2 times the capacity for the steady load. A second outage of 0.6 s also appeared in about half of the runs, when the
crashed node *returned*.

**The second outage** was openraft's `enable_leader_restore`, which is on by default. A restarted leader campaigns for the next
term without a pre-vote. Its successor already holds that term, and ties go to the higher Raft id, which is random.
Turning it off costs one election timeout when a whole station restarts.

| Option for the first outage | Result |
|---|---|
| A shorter election timeout | Not built: a loaded or paused leader would be replaced more often |
| Campaign when the connection to the leader closes | Not built: one broken link would depose a working leader, and other followers refuse during their lease |
| Two followers that have both been disconnected for 100 ms hand leadership to the one with the longer log (chosen) | `failover_seconds` 0.3 to 0.8 s in six quiet runs at 50,000 events/s, against 1.1 to 1.5 s in four shared runs |

It reuses openraft's leadership transfer, which bypasses the lease. That is safe because no read here relies on a lease.
A power loss, pause or partition closes no connection, and still takes the election timeout.

With five nodes, two followers are no majority: two that were cut off raised their term and deposed a working leader. The early election now needs a
majority of disconnected followers, which is still two of three.
