# A running copy of a node is reported, not prevented

**Problem.** A copy of a node, started at an unpublished address, dials the siblings. Its session replaces the original's, it offers a new Raft id
because its files are a copy, and the leader replaces the original's id. `doctor` on a sibling passed.

| Option | Verdict |
|---|---|
| Refuse a second process while the first one's session is open | Not built. After a power loss the dead session stays open for up to half a minute, so each such restart would wait for it |
| Accept a sibling only after dialing its published address | Not built. It prevents the eviction, but changes how links form during an address change and a one-way partition, which needs a run of the fault check |
| `doctor` compares the TLS key at the published address with that of the sibling link | Not built. The link alternates between the two processes, so one sample misses it about half of the time, and it gives no metric |
| Report a process key that returns after another one has replaced it | Chosen. A key lasts as long as its process, so a restart cannot cause this. No message, stored format or Raft rule changes |

The copy still evicts the original. Only siblings see the alternation, so `doctor` on the duplicated node itself does not name the cause.

**Readiness on a full disk.** The first idea was that every node with a full disk is not ready. When all disks are full, a load balancer would then drop the
leader too, and with it the revocations for which the reserve exists. The second was that every full follower is unready.
`revocation_commits_on_full_disks_and_survives_a_power_loss` failed with that: it waits for the followers of a station whose disks are all full, and that station commits no content for them to miss.
So a full node is unready only while its leader has space.
