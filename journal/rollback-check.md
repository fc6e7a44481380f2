# Asking the partners before signing without a silent voter

## The problem

A and B commit while C is down. B's whole machine returns to a block-level snapshot from before that commit, A is down, and B and C start. With the layout of `realmlog init`, the witness
is rolled back too. A tester (a model) got two receipts for one position, and the first post was gone.

Partners already showed a station its own later certificates, but only after the new leader had listed its heads to them. A waiting client's commit won that race, and the partner that held
the lost commit became `diverged`.

## Why no complete fix exists

Compare two runs. In the first, all happens as above. In the second, A fails before the commit, and B is merely restarted at the moment of the snapshot. B and C read the same bytes and get the
same messages in both. The second run has one failed node of three, so the station must continue, and therefore it continues in the first. Only a party that saw the commit can tell them apart:
A, a partner, the archive or the client.

| Option | Result |
|---|---|
| Wait for every voter after a restart | Closes the gap. But a power loss with one dead machine then stops the station until an operator acts, who knows no more than the nodes |
| Commit on all three | Gives up the tolerance of one failure |
| Ask the partners before the election | A correct node can hold the commit in its log without knowing that it is committed, and would wait for A without cause |
| Ask after every election that lacks a voter | Adds connections to all organizations to each ordinary failover |
| **Ask after an election if a voter has been silent since another one started** | Chosen |

## The design

Each start skips a new range of counters, which every message carries, so a node knows when it first heard each sibling's present process. If a voter's last message is older than the latest
such time, the elected node applies its log and then runs the check before it reports itself as the leader. It answers no barrier meanwhile, so no follower reads or admits on the old state.

It asks every node of every organization in the directory, since the lost commit may be the invitation of a new partner. Only the station's own signature counts, on a commit or on a longer
revocation log, so a dishonest member can cost the 3 s of the timeout and nothing more. With such a proof, `Halt` is the term's first proposal. The check ends early if the silent voter speaks.

In the same 3 s it searches the archive for a volume that its catalog lacks, as each round of archiving does (`node_snapshot_loses_archived_commit`). The first round would come only after the first new receipt.

An ordinary failover costs nothing: the dead leader was heard after its siblings had started. A barrier takes one more uncontended lock.

## Comparing logs after a start

The counters [missed a rollback](bugs/running-voter-misses-rollback.md) although A was running. These options were considered:

| Option | Result |
|---|---|
| Store a sibling's counter before confirming a commit | A second fsync in every commit |
| Have the leader relay counters to C | C can lag or lose power too |
| **After a start, vote only for a log as long as every voter's** | Chosen. It costs nothing while all voters run, and nothing in an ordinary failover |

Claim: no commit is lost if only B is rolled back, and a holder of each commit reports to B, and a leader with those commits is elected, before the timeouts of B end.

1. Let E be an entry that B acknowledged and lost, and that is committed. Another voter A of that majority has E, so A's log ends at or after E.
2. An election quorum shares a voter with that majority. If that is an intact one, Raft's argument applies. If it is B, B has granted only a log that ends at or after A's.
   Such a log has E: it either continues A's last ballot, or ends in a later ballot, whose leader had E by induction.
3. B may also have lost a vote, and could then acknowledge a deposed leader. If the later leader committed anything, an intact voter's log ends in its ballot or a later one. B adopts that ballot before it takes part in Raft.
4. The restriction ends when B has an entry of the current leader, and so every commit of earlier ballots. If that leader has itself counted a lost acknowledgement, it still has the counter in memory and exposes B.

The timeouts are where the two runs above cannot be told apart. B waits 1 s for reports before it follows a leader, since a running sibling redials within 0.5 s. It waits 3 s for a disconnected voter before it votes, which covers the restart of a process.
It waits up to 20 s for a connected one, which may be replaying its log. Without that bound, a node with a hung disk, or one that reaches only B, would stop the station after any restart.

## What remains

The position is reused if A stays disconnected for 3 s, and neither the archive nor an organization that answers within 3 s holds the commit: in a realm without another member, if the commit had not left the station, or while its holders are down.
That is the script `node_snapshot_loses_commit` as it was reported, with one organization. It needs two faults among three nodes, one of them undeclared; `--restored` declares it.

The failure is visible afterwards. A exits when it returns, with its files unchanged (`node_with_a_commit_that_the_station_lost_halts_and_keeps_it`), a late partner proves the fork, and a later
archive round halts the station if the archive was unreachable and holds the commit. [The earlier note](bugs/undetected-rollback.md) lists the cases in which A notices nothing.

Waiting for all partners instead of 3 s was rejected: among 300 organizations one is always down.
