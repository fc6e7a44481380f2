# Limits on a peer's input

## Problem

Tests that played a dishonest member against the released build found four faults:

| Input | Effect |
|---|---|
| One 16 MB frame of 4.1 million empty commits | 2.5 GiB allocated, intake stalled for 12 s |
| 7 MiB of pushed root rotations | 608 MiB held for ever: each root holds its lineage of up to 8 KiB, and keys were never evicted |
| One valid commit of 700 events, each bundle under its own lineage of 255 rotations | The closure exceeded the 131,072 objects of one resolution, which stored nothing and started again |
| A relayed run with a junk commit appended, whose handoff was the genuine certificate | The genuine commits were applied, and the certificate was dropped with the junk |

Reading every decoder found more of the first kind: a `None` body is 1 byte on the wire and 48 in memory, in `Runs` and in `Response::Bodies`; a 17-byte
`Subscribe` lists every shared realm; a peer chooses its node indexes, and each had its own 48 MiB of request budget; forks of a revocation log are unsigned
and each holds memory for ever; the checkpoint memo had an entry per invented organization.

## Options

**Decoding.** Refusing empty commits would stop the case but not the kind, since a one-entry commit has only 90 bytes. One item budget per frame covers runs,
commits, entries and handoffs in both encodings. It is twice what the released build can send (1 MiB of runs plus one run of 4,096 events). The limit alone does
not bound work, because the same commits fit 63 frames, so the intake thread also counts items per peer and tick, and isolates the sender of a failed commit.

**Roots.** A shared, linked lineage looked like the fix, but one retained certificate then keeps 255 ancestors alive, which is more than its 8 KiB vector.
Accepting only the sender's own evidence does not help either: it can fork its own lineage. So keys have a quota and are evicted. Roots and certificates have
separate queues, because a run needs all its certificates at once and no root, and roots get a second chance, because one genesis verifies every new lineage.
The cost is that every user of a station certificate must load it first; the admission and the state machine had relied on keys staying.

**Deep evidence.** Fixed small groups would cost an honest burst of 20,000 bundles a round trip per group. A group starts at 4,096 ids and is halved when it
exceeds 16 MiB, keeping what the first half needs. A cap per event alone cannot stop the case, because an honest organization may have 255 rotations; it only
refuses bundles with several lineages. The station's quota for keys is what keeps such commits from members that run the released build.
Serving a rotation's ancestors in one response would cut 255 round trips to 5. It was left out, because only a dishonest station needs it.

**Certificates.** Storing the handoff in the ledger would have needed a second meaning for a run's certificate in the copy stream. Splitting the run at each
valid handoff reuses the path of an ordinary run. Writing the test showed a second route: the former station signs the transfer and one more commit.

## Bytes of evidence

Evidence that a run names had no quota, and is never deleted. A hard limit per sender stops an honest realm, whose need is unbounded.

| Option | Verdict |
|---|---|
| One rate per sender | A member's deep evidence, committed by an honest station, slows all realms of that station |
| Refund when the run is applied | Needs a charge on every delivery, and loses it with each cancelled pull and dry run |
| Exempt the run that is next | Its station can withhold the last object and repeat with another run |
| **The certifier pays first, with an allowance per committed event; then the sender, with one per second** | Chosen. A station cannot spend another's allowance, and nothing is added per event |

Cached bundles were bounded by count: 262,144 of up to 33 KB, each keeping 7 ancestors alive. A plain bound in bytes would have stopped realms, because one commit
needs all its bundles at once and can name 1 GB of them. Chains above 4 KiB therefore have a queue of their own, and a check pins what it names. Evicting from the
largest organization was rejected: invented organizations make an honest one the largest. The cache of served objects had the same fault.

## Left

- Directory gossip verifies up to 32 entries of 255 rotations on the socket's task.
