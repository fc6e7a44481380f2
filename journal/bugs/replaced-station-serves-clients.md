# A replaced station answered clients

**Found by** models that tested the [refusal of a retired key](retired-station-confirms-commits.md).

| Case | How it showed | Fix |
|---|---|---|
| `recovery/replaced_station_serves_redacted_body` | It knew of its replacement, and served a body that the successor had redacted | Every read barrier fails, as in a halted station |
| `recovery/replaced_station_forgets_replacement` | Only the leader knew, in memory. Followers, a new leader and restarted nodes answered | The leader replicates the later key's epoch |
| `recovery/restarted_replaced_station_answers_first_request`, `recovery/resumed_replaced_station_answers_first_request`, `archive/resumed_replaced_station_skips_archive` | A waiting client won the race against the first handshake or read of the archive. A station without a shared realm never dialed anyone | After a start, or 3 s in which its process did not run, a node asks first |

The check ends when three nodes of other organizations have accepted the key, all have failed, or one has shown a later key. It also reads the lease, and seeks the archive's proof only if a later key holds that.

| Rejected | Because |
|---|---|
| The [rollback check](../rollback-check.md) at each start | It dials every node of the consortium, and covers no freeze |
| A check after each election | A silent partner would add 3 s to each failover. The record covers what an earlier leader knew |
| A record that holds until a key of the shown epoch is installed | A stolen root can certify an epoch that no later key exceeds. Any new key voids the record, and peers prove it again |
| A threshold of 1 s | Loaded machines stall that long. A scripted recovery took 1.3 s, but nobody replaces a station for such a pause |

**Cost.** Each start makes up to 8 handshakes while peers accept, and reads one object. A silent peer or store delays a node's first answers by up to 3 s, which overlaps the 3 s that a sole voter waits anyway.
A station that has lost a rotation, or whose trial restore has reached a partner, serves no reads until it has a new key.

## What has no fix

`recovery/isolated_replaced_station_confirms_commits` is expected to fail. Compare two runs in which the old nodes reach their clients and each other, and nobody else. In the first, an operator has recovered the station elsewhere. In the second, the partners and the store are merely down.
A recovery sends nothing to the old nodes, since it presumes them lost. They therefore read the same bytes and get the same messages in both runs, and act alike. In the second they must commit, because a station's own realms do not depend on others. So they commit in the first.

The same holds for the time that a proof is in transit to a running station, and for a freeze between a check and its answer. Peers of 0.3.0, and those that the recovery has skipped, hold no proof.

Only a lease would separate the runs: the old station stops when it cannot renew it, and the successor waits for its end. Then an outage of the lease's grantors stops a healthy station for its whole duration, and a station without partners or an archive has no grantor.
The operator has the missing fact, and applies it by stopping the old nodes. The failure is visible afterwards: the station stops at its first contact, and keeps its files. Another model has [checked](../limits-checked.md) this argument.
A model that tested the fix independently confirmed it for an isolated station and for a proof in transit.

## Open: a paused virtual machine

That tester found that the argument had overclaimed for a paused virtual machine. Its monotonic clock stands still, so the node notices no pause, makes no check, and answers until a proof reaches it.
But the wall clock usually steps at the resume, and that step could trigger the check. This is not built. Only a resume without such a step, or the time before it, leaves the node without evidence.
