# What a retired key could still do

An independent review of the key and transfer code found five faults. Each has a test that failed before its fix
(`forged_history.rs`, `retired_roots.rs` and the catch-up machine's tests in `realmlog-federation`).

## A covered transfer could be forged

The docs called this a limit for members that lag. It was wider: a member at the head of an idle realm was taken over too, with the station online.
The retired root binds its own key to the owner and certifies a transfer to an accomplice, whose current key covers it.
The log alone cannot tell this from a former station that rotated after a real transfer.

| Option | Verdict |
|---|---|
| Require the former station's current key to certify the transfer again | Rejected. A realm whose former station rotated and then left could never gain a member |
| Refuse any key epoch below that of the head's certificate | Not enough alone: a new member has no head. It also refuses a real transfer if the former station certified a prefix after its rotation |
| Ask with a history request | Rejected. `NotFound` means both "no such commit" and "you joined after my tenure" |
| Ask with a new request, and use the head's certificate if nobody answers | Chosen |

A dishonest former station can now disown a real transfer to a node that has not passed it. It could already sign that node another history, and
the two cases look the same from there. Still open: the station is unreachable or of an older build, and the member has no head under the later key.

The fallback exposed a second fault. A member asked for a head's new certificate once, and a station publishes its key before it signs with it,
so that one attempt could get the old certificate. It now retries.

## A recovery took any retired key, for any realm

A dishonest peer could list another station's realm and extend it, or transfer it to the recovering organization, under that station's retired key.
It could also add commits to the station's own realms under a key that was retired long before the backup.

| Lowest own key that a recovery takes | Verdict |
|---|---|
| The key that was committed before the recovery | Rejected without building it. An operator who installs a key on a rolled-back station and recovers afterwards would lose real commits |
| That of the realm's own frontier in the restored log | Chosen. Every later commit was certified by that key or a later one, so nothing real is refused |

Earlier commits go through the dry run, in which only such an own certificate counts as cover. Revocations under any retired key are still taken:
no such bound holds for them across two recoveries, and losing a real one is worse than taking a forged one.

My first version judged own keys by the directory, which retires them only after the station has committed a later one. The test caught it.

## A long retired tenure was never replayed without its former station

The new station is not authoritative for a mirror that is still in the former tenure, so its dry run had 2 s, and its claim was then dropped with the
counter that doubles that time. In the simulation a dry run of 5 s never ended. One counter per realm now doubles it. A counter per claim was
rejected: 100 honest members would each spend every step. The cost is that k dishonest sources in a row take 2^k seconds, at most 17 minutes each.

## A pending `Resume` outlived its tenure

A member waits 10 s for a certificate before a `Resume` stops it, and then used the verdict from before the wait. A former station thus stopped
a realm after its successor's first commit. The `Resume` is now judged again.
