# Bodies that will never come

## Problem

An independent check transferred a realm after retention or a restore had removed one body. The new station waited for it for ever, and nothing was reported.
Subscribers had the opposite fault: they could not wait for a late body, because it looked like an expired one. Both need one fact: will this body come?

## Options

Only the chosen option was built.

| Option | Assessment |
|---|---|
| Give up after a timeout | A partition would then drop bodies from a transfer for good |
| A new request whose answer says "gone" | Exact, but a station of version 0.1 cannot answer it, and its realms could never be transferred |
| The station answers `Unavailable` whenever it is unsure | Two stations that recover at once would each wait for the other |
| **Trust the station's existing "none", after it has certified the last commit on the same session** | Works with 0.1. A node that is behind, halted or recovering cannot certify |

The fact is one commit number per circle, not a mark per body: a member that joins after years of retention lacks millions of bodies.
It is reversible, because a sibling or member that was down may still have the body, and because the station judges entitlement at its own head.
So the index of missing bodies keeps them, and they are requested again at growing intervals.

The cost is that a denied body is requested twice, 512 per round trip. That was not measured on a large history.

## Early redactions

A post could be looked up in the index of redactions when it arrives, but that adds a hash and a lookup to every post of every realm that has a redaction.
A redaction hashes the id of its post, so the post's basis precedes it, and rule V6 ends the post's validity within the basis window.
Posts are therefore looked up only for 10 minutes after a redaction that found no post.

## The dropped copy

After a transfer each station drops one copy of the realm, whose bodies are erased only after the next checkpoint: 330 s by default.
Erasing before it was rejected again, since a crash would bring back a realm whose bodies read as stored. The drop now starts a checkpoint.

## Found on the way

- An organization that was removed while offline never learned of it after a transfer. It may see no later commit, so it needs a certificate of exactly its removal, and only the former station can make one.
- Members did not tell a realm's station their heads. A new station that the former one could not reach therefore never heard of the transfer. The test for stall reports found this.
