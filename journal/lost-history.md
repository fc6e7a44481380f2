# Tokens of a lost history

## Problem

After a restore of a realm without peers, commit numbers were used again. In an independent check, a subscriber that resumed skipped 5 of 8 new events, and a
compare-and-set with a lost version succeeded. Commit numbers and versions are in signed bytes and cannot skip, so only what clients see can change.

## Options

| Option | Verdict |
|---|---|
| Text tokens such as `g2:8.0`, and versions as strings | Changes the type of `min_commit` and of every version in three SDKs, and programs that compare or store them break after a restore |
| A commit hash beside each token | Exact, also for shared realms, but it changes the tokens of realms that never lost anything |
| **An offset on the commit number** | Chosen. Cursors stay `C.I`, versions stay integers below 2^53, and tokens of one generation stay ordered |

The station cannot check a version, because the signed action holds only the plain position. The client therefore converts it, and signs on a basis that covers it: the basis
digest ties the event to one history. That costs one read of the head when a version is newer than all that the client has seen.

A receipt is a frozen object without a generation. A client that had seen only kept commits would give plain tokens to its new commits, so it reads the head again at
the first receipt under each later key of its own station. A recovery always has a new key.

## Wrong guesses

- **Counting generations.** Two restores of one backup both count 1. The key epoch repeats too if `identity/` is restored.
- **The time as the offset.** It orders generations, but two recoveries a few minutes apart overlap once a realm has more commits than milliseconds between them.
  The offset is now one of a million multiples of 10^6, taken from the new station certificate. Two recoveries collide with a probability of about one in a million for each million commits.
- **A table of all generations.** It would keep the surviving tokens of a middle generation valid, at the price of a list in every head. With one entry they get an explicit error.
- **A new error code.** The table of codes is part of the frozen vectors, and `invalid_cursor` has the same remedy.

## Shared realms

At first only realms without a member elsewhere got a generation. A shared realm that had committed during a partition lost those commits unnoticed.

To its peers, a station that dies looks the same as one that is cut off, commits and then dies. So no report of theirs can prove that nothing was lost.

| Option | Verdict |
|---|---|
| A generation in every realm at every recovery | Sound, and now the fallback. By itself it breaks each program that uses `commit_number` as `min_commit`, also when the peers return everything. The fault check and the independent checker are such programs |
| Peers testify that their connections ended cleanly | Unsound: the station can restart in isolation, and a receipt can leave before the commit is published |
| Other tokens for commits made during a partition | Changes the tokens of realms that never lose anything |
| A flag with which the operator asserts that nothing was lost | The operator cannot know |
| **Each node logs its heads outside the data directory** | Chosen as the only exemption. It costs one unsynced `write` per applied batch (about 1 µs of CPU in a loop) and 16 bytes per run. The effect on the main job was not measured |

The log must cover whatever any node has shown to a client, so the recovery needs that of every node. It is void after a reboot, since it is never synced. It is void as a copy, since operators restore `identity/`.
It is void if the loss was noticed only by a running station, since it may then have been rebuilt from an old state. On new machines, the usual disaster, every realm therefore gets a generation.

Members must refuse lost tokens too: a receipt reaches them without its commit, and clients pass cursors on.

| Option | Verdict |
|---|---|
| Put the generation in the realm's log | No signed object has room for it, and old peers must accept the commit |
| Members ask whenever they see a new key | Every plain rotation would stall reads until the station answers |
| **The station tells each member before the realm reopens** | Chosen. The recovery waits for those members anyway, and a read barrier then shows the generation to all their nodes |

A later member asks once for each tenure that is new to it, and only if a station has had a second key. Its floor is the durable record of that.
The members also return the first commit of earlier generations, which a backup lacks.

A wrong guess: an empty proposal was to flush abandoned steps of the recovery, but a recovering station refuses it. Consensus now decides them before a node leads again.

## What remains

- A realm that was lost whole starts again with plain tokens if its signed genesis is submitted again. A client does that only if it never had the receipt.
- A member whose running nodes all lack the realm ignores the station's message. A node that holds the realm and is down asks at its next start, but does not wait for the answer.
