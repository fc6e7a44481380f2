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

## What remains

A station cannot know whether its last commits reached a peer. Starting a generation in every realm at every recovery would be safe, but would end all recent cursors
and versions in the common case in which the peers return everything. Shared realms therefore keep plain tokens, and `docs/reads.md` states the limit.
