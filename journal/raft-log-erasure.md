# Why a redacted body can stay in the leader's Raft log beyond 10 minutes

Until 0.2.0 the manual promised 10 minutes without exception. Since 0.3.0 a leader keeps the entries after a snapshot that it is sending, because a transfer of over 5 minutes otherwise
[repeated for ever](bugs/long-snapshot-never-catches-up.md), and the station stayed one failure away from an outage. Can the promise return?

| Option | Result |
|---|---|
| Purge by age regardless | The old bug |
| End the pin once a kept entry has a redacted body | The same bug at every station with a redaction in 10 minutes, and any member could cause it |
| Zero the body inside the kept entry | It rewrites acknowledged batches, whose checksums and zero sectors are how a start tells a torn write from damage. A crash during the rewrite would retire the leader, while a follower has no data. Replicas would also hold different entries under one log id |
| Bodies in a file beside the log | Erasure becomes simple, for a second write and fsync in every commit |

None of them would make the station free of the body either. The snapshot's files postpone erasure for as long as they are being copied, and the follower keeps what it has received until it has
applied the redaction. A transfer of any duration, a follower that catches up, and erasure within a fixed time cannot all hold.

So the promise stays narrowed, to exactly that case. The pin ends when the follower has caught up or is removed, after 5 minutes without progress, at 4 GiB, or when the disk is short. Reads hide
the body all the while. An operator who needs the bound stops that follower.
