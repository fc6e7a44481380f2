# The succession is in the log

## The problem

After a recovery a realm reuses the numbers of its lost commits. Version 0.3.0 gave the realm a generation, which changes clients' tokens, but stored it beside the log.
It therefore needed its own delivery: the station waited until every member had stored it, later members asked for it, and a new station inherited it. Each route had a hole.

| Known issue | Hole |
|---|---|
| `transferred_generation` | A new station that was restored could not ask a former station that had left. A former station kept a generation of a realm that it no longer governed |
| `needless_generation` | The decision was made at the skip, not when the realm opened |
| `transferred_fork` | After a transfer the station had no log to compare a late claim with |
| `early_fork_proof` | A member that the proof had stopped never applied the transfer that extended its own branch |

The model finds the first with `KeepsGenerationBesideLog`, in 11 steps.

## The decision

The first commit after a recovery carries a `Succession` in tag 2 of `handoff`, and the reducer stores it under state key 6. Its hash takes the handoff hash's position,
so receipts and all earlier hashes keep their form, and `vectors/format-1.json` is unchanged. No SDK needed a change to verify such a receipt.

| Choice | Why | Rejected |
|---|---|---|
| The station schedules the generation for one commit count | A later import voids it with no further step. That alone closed `former_station_keeps_own_generation` | A flag that each importer must clear |
| The succession waits for the first event | Until then a late claim can still be imported | An empty commit at the opening. It would tell members at once, but lose every late claim of an idle realm, and break `event_count > number` in the stored records |
| A succession counts as an authority change | A sibling then applies its state delta at once, and the ledger's summary has the generation without loading a state | Reading the state on each token conversion, which loads every realm for a realm list |
| Support is announced per session, and the receiver checks too | The sender cannot see a member's siblings. A gateway whose organization lacks version 6 discards a succession | The session's protocol version alone |
| The station keeps each succession's header | It proves a fork after the release | Comparing with the mirror, which can hold a prefetched claim. Signing that would convict the station |

## What the design had missed

I expected the log alone to replace the exchange. It keeps a token from naming another commit, but clients run ahead of a mirror in three ways:

1. A client takes the head's generation for that of its receipt. If the mirror lacks the succession, the client keeps plain tokens with a basis after it, and a lost version then overwrites a record.
2. A client whose position is a lost commit waits for it. If it is the realm's only writer, no commit ever tells the member.
3. A token of a second generation can be below the first one's offset, so a lagging mirror called a valid token invalid.

A node now asks the station in those cases, and keeps the answer in memory as a hint. No recovery waits for it, and a failure is `replica_behind`. The request names the node's head, because a hint would otherwise give the new tokens to an abandoned branch.

For the first case I tried to avoid the question once the mirror had reached the receipt's commit. That is wrong: a retried event from before the loss gets a receipt under the new key, and the client then never reads the head again.
So the node asks once for each realm and key. Receipts under a station's first key, or of the own station, cost one cache lookup.

My first hint held until the mirror had passed the station's commit count. A second recovery can lose those commits, so any succession in the log now voids it.

A member of 0.3.0 has the first problem for good, so the station refuses its expected versions from `first_commit` on. `member_of_0_3_0_cannot_use_lost_version` tests that.

The simulation found a fourth way. A read waited for a commit of the first generation, that commit was the second succession, and the tokens were then decoded with the new offset and not checked again.

`needless_generation` survived the move of the decision to the opening. A skip marks each absent realm as lost, and that mark overwrote the realm's count in the logs of heads. The mark now only keeps the realm listed there.

## Late transfers

A late transfer stops the reopened branch, as before. The first design had the station confirm it by itself. `ConfirmsLateTransfers` shows the result in 9 steps: a stolen key's transfer reaches an honest member.
The operator now confirms it by hash, and the station serves the original certificate. A new one would be a proof that its current key certified two histories.

## Limits that no fix removes

- **Both branches transferred.** The recovered station orders neither. If its word stopped the new station, every former station could stop a realm for ever, since it holds its own root key. Both new stations warn.
- **A stream's start and another station's realm.** A start marker names the recovery, which orders the commits that this recovery gets back. Only clocks order another station's commits against it, and skipping by a wrong clock loses events, so that realm starts at its first event.
- **After `--reopen`, two stations can run until every holder of the transfer has reported.** I first required only that the two stations had reported to each other. The model refuted that in 12 steps: the new station is restored too, reports nothing, and then gets the transfer back from a third organization.

## The model

It now has late claims, the confirmation, diverged members and one forged transfer. It also has the rule that replaced `head_epoch`: a claim is abandoned if a later key has certified the log at or after the fork.

| Bounds | States | CPU time | Violations |
|---|---|---|---|
| 3 commits, 2 restores, and the 14 planted bugs | 12,668,930 for the design | 3 minutes | None, and every bug is found |
| 4 commits, 2 restores | 114,633,502 | 9 minutes, or 107 s on 12 cores | None |
