# Silence confirms no transfer

## Problem

[The last review](retired-key-review.md) left four cases as limits. In the worst, a retired key forged a transfer and took over every member that
could not reach the station, or whose station had lost the realm. The rule was "apply unless the former station disowns it", because a realm must outlive that station.

## Forged and disowned transfers

| Option | Verdict |
|---|---|
| Apply on silence (before) | A partition becomes a wrong answer that cannot be undone |
| Wait for the former station | A realm whose former station rotated and left never gains a member |
| Apply once the consortium has withdrawn the former station | Every realm that it ever governed is then open to its old keys |
| Ask other members, or the owner's organization | No majority of them is assumed honest, and the owner usually belongs to the station |
| **Require a certificate of the transfer under the current key, which every holder of the realm fetches after each rotation and relays** | Chosen |

The last review had rejected a new certificate because the former station may be gone. It missed that the station is present when it rotates, and that
the certificate can be stored elsewhere. It is an ordinary commit certificate, so no signed format is new. A denial no longer counts, so a former station
cannot take back what it has confirmed. Builds that drop the new request are asked for the commit's history page.

My first design had the former station answer from its ledgers. A backup holds no mirror, so a restored one could never confirm its own transfer again, not
even to itself. It now records the commit hash in its replicated state before it releases the realm. The first version kept acceptances under the same kind of
record, which let any peer have an acceptance signed again under the new key.

A refused history used to be downloaded again every 6 s. The unconfirmed transfer is now remembered per source and asked about first.

## Acceptances

V9 cannot refuse a retired key: a verdict must not depend on the directory. A new `rules_version` could compare the key with the realm's frontier, but the new
station need not have one. So an honest station refuses to order the transfer, and the new station takes the realm over only if the key is current or it has
recorded the acceptance. Without the record, a rotation between the commit and the takeover would stop an honest realm.

Refusing every retired key's acceptance also refused the honest order "accept, rotate, transfer", which an independent scenario and the previous release both use. The realm's station
now asks the new one for that record, on a session that only its current key can open.

## Recovery

The first peer to answer used to win, so a key stolen after the backup could displace real commits of the next key. A recovery now first takes what the latest
key that any peer shows has certified. An own admission in those commits then excludes the earlier keys in that realm.

I meant to skip the revocations of earlier keys too, since the later key's log contains them. That gives the thief of the later key a way to erase a real revocation (case 5).
Waiting for every peer before taking anything was also dropped: `--skip-unreachable` would then sign with no revocation recovered.

## Receipts

Listing every check of a station signature found one that asked no directory. A node that relays an event accepted a receipt under any key of the station, so the
signer's organization could report a commit that never happened. Such a receipt now needs a current key. One from the station itself does not, or each rotation would fail writes.

## What no protocol can tell apart

Each pair gives the node the same messages, and requires opposite actions.

| | Execution in which the node must act | Execution in which that is wrong |
|---|---|---|
| 1. Unknown rotation, or a conflicting lineage first | The organization made this key, and is the only one to use it | A thief did, and the genuine rotation is delayed |
| 2. A retired key's admission | It was admitted just before the rotation and ordered after it. The member may replay this years later | A dishonest station got it from a thief. Every time in the log is chosen by one of the two |
| 3. Another history by a former station | The station never transferred the realm, and this is its log | It did, and the successor's messages are delayed. Preferring the transfer when it arrives would let any station and owner undo applied commits |
| 3a. The same, for a new member | As in 3, with an invitation | As in 3. Discarding a mirror in which the organization was never a member would be safe, but the station usually holds an owner and can sign the invitation too |
| 4. No confirmation | The former station rotated and withholds it: the node should apply | The station is cut off, and a thief forged the transfer. Only this error is irreversible, so the node waits for a fact from outside: its operator's word |
| 5. A key retired after the backup | The second key was stolen, and its thief shows a short log. An honest member, cut off since before the rotation, alone holds the first key's last revocation or commits | The first key was stolen, and that member forged them |
| 6. `install-key` after a rollback | A thief shows a commit of the earlier key, which must not halt the station | An honest member shows a commit that the station has lost |
| 7. A wrong confirmed root | The node met the conflicting lineage first, and the consortium corrects it | The consortium lies |
