# One state machine for catching up

## Problem

A member that replayed a realm with a retired tenure in the middle downloaded 65 MB/s for ever. The dry run over retired commits began at commit 0 and ended at the first
page under a current key, which the mirror already held. The pull then reported success, and success had no backoff. The dry run now begins at the mirror's head,
which also spares a lagging member the whole log.

The second half of the fault was the structure. Three tasks decided whether a realm was behind by sleeping and reading each other's state, and none checked for progress.

## Design

`CatchUpMachine::handle(input, now)` returns actions, and has no lock, clock or I/O. A claim can arrive while the caller holds the lock of the reorder buffer, so an input
never reads the node. It only asks for an *observation*, which the realm's driver takes once pending pushes are applied, and only an observation starts or stops a pull.
Progress is the difference between two observations, whatever the pull reported.

## What the seeded tests found

Both faults were in the first version of the machine, and neither showed in the tests with real nodes.

| Fault | Change |
|---|---|
| A member that sent one commit per timeout earned ever longer turns, up to 32 s, while the station only needed a retry. 300 s were not enough for 500 commits | A turn grows only after rounds without progress |
| A silent station came first after each backoff, and each of its rounds took 15 s. The one honest member did not get a turn in 60 s | Claims that have failed take turns with all others. The station is still asked right after each member |

A member's claim no longer sends requests to four other members, so a false claim costs two requests instead of six.

## A leader change

After the largest of 9 organizations lost its leader, the other nodes made 630 pulls for 377 events, and 356 of them failed. The new leader's first sessions were replaced
within milliseconds, and each pull on them went on to four members, which mostly lacked the commits too. Members are now asked only after 1 s. Two later runs, on a build with other changes too, had 298 and 138 pulls, and none failed.
