# The gate for reads

## Problem

An independent check found four ways in which a node answered from a state older than one that it had served. Each let a removed member read
or returned redacted text.

| Cause | Why the state went back |
|---|---|
| Transfer | The former station dropped its governed copy while its mirror was still replaying the log, and reads took the higher of the two heads |
| Kill | A mirror writes its buffers at most every 50 ms, so SIGKILL lost applied commits |
| Power loss | A mirror is synced only at checkpoints |
| Restore | The mirror starts empty and was served during its replay. A restored station also served realms whose members had not reported |

The only protection was the wait for the siblings' first heads after a start. It fails whenever the siblings have lost the same commits.

## Options

| Option | Verdict |
|---|---|
| Sync the mirror before each answer | Not built. `Store::sync` writes back three logs and their directory, and `docs/federation.md` gave up to 35 s for it under load |
| Ask the station for its head after every unclean start | Not enough. A killed organization must serve while it is cut off |
| Write the mirror to the page cache, and detect a power loss by the boot id | No fsync on any read. Rejected: a disk can lose its cache, and a volume can move, without a new boot id, and the failure is a wrong answer |
| Keep the served positions in Raft | It survives a wiped minority without help. Rejected: each tick of a subscriber would add a Raft entry and fsyncs on a majority to the path of commits, and a majority that lacks the one node that served a commit could not answer while cut off |
| **A local file of floors, synced in groups** | Chosen |

A floor is 64 bytes in a preallocated file, so a sync writes one block and no metadata. The mirror is only flushed to the page cache before it: after a
kill the mirror reaches every floor, and after a power loss the floor says that it does not.

## Cost

Two organizations of three nodes, dev builds, on a machine with a load average of 17 to 32. One wrote 170 posts/s for 10 s, and each node of the other had one
subscriber. The runs alternated. "Without" is the build in which subscriptions did not yet record their floors; it also lacks some unrelated changes to subscriptions.

| | Submit to subscriber, p50 | p99 | CPU of the three reading nodes | Syncs per node |
|---|---|---|---|---|
| Without | 9.6, 10.9, 12.8 ms | 19.4, 22.4, 25.2 ms | 3.3, 3.1, 2.8 s | 2 |
| With | 23.3, 23.7, 25.9 ms | 32.1, 32.2, 40.5 ms | 3.7, 4.4, 3.9 s | 1,009 |

Nearly all of the 13 ms is the 10 ms between syncs: the hub fixes a release before it waits, so a commit waits half an interval for the next release and a whole one for its
sync. A shorter interval would trade that for CPU. The number of syncs does not grow with the rate of events, realms or subscribers.

## Lost floors

A wiped or restored disk takes the floors with it. The file names the Raft id that wrote it, so the replica's detection of empty, stale and copied
disks voids it too, and no second detector was needed.

Siblings cannot replace lost floors. The lost node may have been the gateway and served a commit that it had not yet copied, and after a restore all
siblings are empty. Only the realm's station bounds what was served, so the node asks it, behind a read barrier. Three details came from thinking
about dishonest or moving stations:

- A reported head is kept apart from the floors, and counts only while the local state names the reporter as the station. Stored as a floor, it would let any organization block any realm.
- A station that is recovering reports only realms whose members have all reported.
- Builds before 0.2.0 lack the call. Their heads are found by a doubling search with history requests, which has no barrier, so the highest of a majority of their nodes is used.

A realm whose station is gone for good could then never be read on a replaced node. A timeout would turn the rule into a guess, so the operator decides, with
`station accept-state`.

## Wrong guesses

- The wait for the siblings' first heads looked redundant. It is not about safety any more, but it keeps a node that was down for a day from serving that day's state for the
  first seconds, which the manual promised. It stays.
- The marker that `init` writes looked like the proof that a node has never served. A node directory that is unpacked again from its provisioning files has the marker too.
  The proof is now that the station's first commit is younger than the process.
- Treating every first start as a loss would have had 900 nodes open 299 connections each when a consortium starts.

## A follower with a slow disk

With 200 ms per fsync at one follower, its subscribers had a p99 of 504 to 553 ms, since a commit waits for the sync in progress and then for its own.

| Option | Verdict |
|---|---|
| End the subscriptions, so that clients move | Not built. It helps no plain read, and no client that knows only that node |
| Durably mark the floors as open, and ask the stations after an unclean stop | Not built. When all disks are slow, a killed organization that is cut off could no longer serve |
| Keep the floors in Raft while the disk is slow | Not built. It needs a new record, and puts the readers' syncs on the path of commits |
| **Let the leader raise its own floors** | Chosen. It has every commit that a follower has, so its floor bounds the follower's, and it needs no new storage |

With the slow disk, the subscribers' p99 is now 28 and 30 ms above the deliveries', against 22 ms without the fault and 395 ms before. Those two runs had 10 cores of steal time, and missed 250 ms as the control did.

The leader's floors need no Raft id: a node that has lost its floors replaces them with the stations' heads, which bound all that any node has served.
The cost is that the slow follower, if it restarts within 5 s of a slow sync, needs that sibling or the stations before it serves. A disk that hangs outright cannot record the delegate, and its reads still fail after 5 s.
A leader with a slow disk delegates to nobody, because its followers lag behind it.
