# Other signers' latency beside a backlog

**Problem.** In `bench revocation` the live p99 was 0.3 to 1.4 s with or without the revocation, so its ratio was noise, and the revocation itself sometimes took 160 to 300 ms.
All runs are on a 32-CPU AMD EPYC VM without another benchmark, and none had a violation.

## Small pulls stalled the leader

The first guesses were the fair queue and the lookups for refused events. Both were wrong. Latency by path and time showed one stall of 0.5 to 0.9 s on every path through one organization.
A profile of such a stall showed that its leader had fallen behind its peers and was pulling its 800 mirrored realms. Small pages ran on the runtime thread, where each step of a Raft round waited for them.

They now leave that thread while more than 8 realms lag. With 1 million queued events, two runs each:

| Version | Control p99, ms | Live p99, ms | Revocation commit, ms |
|---|---|---|---|
| Before | 958, 942 | 1,221, 514 | 9, 161 |
| After, with other work on the station | 157, 153 | 133, 145 | 12, 8 |

Moving every page off the runtime was not tried, because a single gap would then wait behind replays.

## Signatures verified twice

One later run repeated 1.18 million checks at that leader. From reading the code, it verified pushed runs behind a gap, dropped them at the full reorder buffer, and pulled them again.
Such runs are now dropped before they are verified. Two races were closed too: a pull could fetch a run that the realm's writer was applying, and a finished catch-up could discard the first run of the next one.

| Queued events | Commit, ms | Enforcement, ms | Live p99 | Verified again |
|---|---|---|---|---|
| 5 million, before the early drop | 29, 20 | 78, 61 | 0.88, 0.87x | 0, **1,182,694** |
| 50,000, before the early drop | 15, 11 | 46, 41 | 0.92, 0.84x | 0, 0 |
| 5 million, commit 634a77f | 24, 16 | 61, 54 | 0.93, 0.85x | 0, **7,613** |

Two runs cannot show that the large repetition is gone. **The 7,613 were at the lagging peer, and their cause is unknown.** A pull that times out or yields to a better source discards
the pages that it has verified, which would explain them.

## Remembering verified commits

The 7,613 did not recur in a run with 400,000 queued events, so their cause is still inferred. Three routes can repeat a check: a failed or cancelled pull drops the
pages behind it, a mirror's page extends to its next certificate, and a push arrives while its commits are being pulled.

| Option | Covers | Drawback |
|---|---|---|
| Move a dropped pull's pages to the reorder buffer | The first route | The buffer has 16 MiB per realm against 80 MiB in flight, and the next pull must wait for running checks |
| A set of recent commit hashes | All three | 2 million other commits evict a page before it is fetched again, and every live commit pays a lookup |
| Ranges of hashes per lagging realm, kept until they are applied (built) | All three, unless both copies are being checked at once | The pages are still fetched, decoded and hashed again |

A node with no lagging realm pays one lock per batch. The first two options were rejected by reading, not measured.

With 1.5 million queued events on an 8-core VM, three runs of three then verified no signature again. The full 5 million were not run, and the released build also had clean runs.
