# One judgment of keys

## Problem

Independent tests of 747dab0 used a retired root key to connect as a sibling, to leave every member `diverged` with a `Resume`, and to ban the
genuine organization from a station with one refused event. There were three tables of key epochs, with three meanings: the transport's (per
organization, with a lineage check that skipped siblings), the federation's (per root, conflicting lineages both current) and the station's (per
organization, by epoch alone).

Reading every comparison of epochs found five more of the kind:

- A certificate of a conflicting lineage, sent as "a peer is ahead", halted the station.
- A recovering station took revocations and commits of a conflicting lineage from a peer.
- After a restart or on an empty disk, a node accepted retired siblings until it had applied the log, which such a sibling could supply.
- A follower, and `install-key --local`, accepted a key of a conflicting lineage.
- A quarantine by a conflicting lineage has a key epoch that no genuine `Resume` can exceed.

## Which lineage is genuine

| Option | Result |
|---|---|
| Both are current (747dab0) | Independent of order, but either can stop the other's realms for good |
| Only the consortium's statement decides | Every organization stays exposed until it gets a statement, and again two rotations later |
| The first lineage in any evidence | Any member could poison a node by pushing evidence, also for organizations that the node has never met |
| **The directory's first lineage, overruled by the statement** | Chosen |

The transport already pinned the first lineage, so a node that had met the wrong one could not talk to the genuine organization anyway. A retired
root key implies two published rotations, so nearly every node has pinned the genuine one. The statement repairs the rest. The price is that two members
can judge one certificate differently until the statement arrives. The Byzantine scenario that asserted "both members accept both certificates"
described the fault, so that part was replaced.

The statement holds the whole lineage, not only the last root. With one root id, a shorter conflicting lineage looks merely retired, and retired keys
may still sign notices and feed a recovery.

It travels on its own channel and is stored in its own file. A field in `DirectoryEntry` would have changed the handshake's bytes.

## `Resume`

Refusing every `Resume` whose station key is retired was the first guess. It is wrong twice: the root signs it, not the station key, and a member
that was offline during the `Resume` and a later rotation would stay quarantined. So a retired root's `Resume` may lift and never stop. A member that had
learned the newer epoch first would not have quarantined at all, so lifting adds no power.

## The station's state machine

Old logs must replay to the same commits, and the fix changes verdicts.

| Option | Why not |
|---|---|
| Filter on the leader only | The leader does not know every organization's lineage, and a state that is already poisoned stays so |
| A new proposal format | An old replica stops at the first such entry, so there is no rolling upgrade |
| A flag in the checkpoint | An old build reads the longer checkpoint as corrupt, and discards its ledger |

Chosen: a write-once record in the control log, proposed once every replica reports the version. The leader filters as well, with one lookup per run of
entries under one certificate. Observing a checkpoint moved from each screened entry to each run of committed entries with one checkpoint.

A refused event no longer teaches the station a revocation. Notices and committed entries still do, which is all that P5 promises.

## A wrong guess: "conflicting counts as retired" is enough

A retired key's commits are applied if a current key covers them, which is how a former station's tenure is replayed. The first version gave conflicting keys
the same right. A test then took over a realm: the conflicting key certified a transfer to a colluding member, whose own current key covered it. A conflicting
key was never the organization's, so no honest history has one, and the dry run now refuses it.

The same forgery still works with a retired key of the genuine lineage, and a retired root can supply both that key and the owner's grant. From the log alone it
cannot be told from an honest transfer that preceded the rotation. Closing it needs the former station to certify its tenure's end again under each new key,
and a rule for a former station that is gone.

## Checks against 747dab0

With its binary as the nodes, all four new scenarios of `check byzantine` fail, each with the violation that it names. A three-node station upgraded one node at a
time kept committing, and enabled the new machine version only after the third. A member that stayed on 747dab0 kept working through a root rotation and its
confirmation.
