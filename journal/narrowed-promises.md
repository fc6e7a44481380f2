# Promises that 0.3.0 narrowed

A model compared the documents of 0.2.0 and 0.3.0, and found promises that had become narrower without a changelog entry. This note says what holds of each, and why no more can.

| Promise of 0.2.0 | What holds | Why the rest cannot |
|---|---|---|
| A paused subscriber is never dropped | It is never dropped for its lag. It is dropped once 128 MiB of responses are unsent, and resumes from its cursor without a gap | Each paused stream holds a rendered chunk, up to one event of 1 MiB, that the socket has partly taken. 32,768 of them need up to 32 GiB, and a half-sent chunk cannot be taken back without closing. 0.2.0 dropped them too, and its page contradicted itself |
| Requests under 16 KiB are never refused for memory | None is refused. Past 256 MiB the connection that holds most is closed, and a connection's first 48 KiB are not counted, so a revocation on its own connection always passes | One HTTP/2 connection has 65,536 streams. With small bodies free, clients without a credential [made a node hold 0.9 to 2.9 GB](bugs/routes-escape-memory-bounds.md) |
| Up to 4,096 small writes in progress are never refused | It holds for every client that stays within 4,096. Only one that has exceeded its limit gets the bound of 1,024, until its backlog is empty | The target is normal latency 5 s after an overload. A station that commits 500 events/s needs 8 s for 4,096 writes, and 2 s for 1,024 |
| Members keep every proof of misbehaviour | Every such realm stops. Proofs are kept up to 32 MiB per station, as in 0.2.0, whose README omitted the bound | A dishonest station can create and break realms without end, and so fill each member's disk. One proof already convicts it |
| The realm list waits for all realms | It waits for 30 s after a start, and is otherwise marked as incomplete | A station that a recovery has skipped may never answer, so the list would never return |
