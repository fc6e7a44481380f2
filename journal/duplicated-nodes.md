# A running copy of a node

**Problem.** A copy of a node, started at an unpublished address, dials the siblings. Its session replaces the original's, it offers a new Raft id
because its files are a copy, and the leader replaces the original's id. `doctor` on a sibling passed.

| Option | Verdict |
|---|---|
| Report a process key that returns after another one has replaced it | Built first. The copy still evicted the original |
| Refuse a second process while the first one's session is open | Not enough. After a power loss each restart would wait for the dead session, and a copy that connected first would lock out the original |
| Accept a sibling only if it answers at its published address | Breaks a change of address, in which the node dials before its new address is published |
| **Refuse it if another process of that node answers at the published address** | Chosen. It costs one TLS handshake for each new sibling session, and changes no message. If nothing answers, an open session decides |

A copy that connects while the original is stopped [gets no Raft id](bugs/removed-node-votes-again.md).

**Readiness on a full disk.** The first idea was that every node with a full disk is not ready. When all disks are full, a load balancer would then drop the
leader too, and with it the revocations for which the reserve exists. The second was that every full follower is unready.
`revocation_commits_on_full_disks_and_survives_a_power_loss` failed with that: it waits for the followers of a station whose disks are all full, and that station commits no content for them to miss.
So a full node is unready only while its leader has space.
