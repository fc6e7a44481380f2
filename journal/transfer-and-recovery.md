# Key rotation, transfer and recovery

## Where the station key lives

Replicating the key through Raft would reach nodes that are down, but would put it in every backup, and hand the new key to a thief
who poses as a sibling with the old one. So each node gets it from the operator, and the leader commits only the certificate.
The cost: a node that missed a rotation needs `install-key --local`.

## Taking a revocation log back from a peer

Revocation entries are not signed. A restored station that took its log from a peer on trust would let that peer revoke any grant.
A pushed checkpoint is therefore an admission of the zero event id, peers keep the highest admission that they have seen, and only
its issuer ever checks that signature. This needed no new signed object.

At first a pushed checkpoint waited for the receiver's next proposal. An idle receiver held it only in its leader's memory, lost it
at a leader change, and a restored station then admitted a revoked person: a violation of P5, found by following the operator's manual.
The receiver now proposes it after 100 ms.

## A mirror proves nothing by absence

Importing from the mirror serves both transfer and recovery. Four bugs came from trusting that the mirror is complete:

| Bug | Found by | Fix |
|---|---|---|
| After a power loss the mirror lacked a realm, and valid events were refused with `unknown_realm` (577 in one run). | `bench run` and a system test | The outcome is `unknown`. |
| A restarted node's mirror ended in the transfer to its own station, whose tenure had since ended. The station took the realm again, and could have forked it. | `check faults`, seeds 13301 and 13305 | The replicated state keeps the end of the last tenure. |
| A restored station imported a stale copy of such a realm from a removed member. | `check faults`, seed 11259 | The same. |
| Peers reported only realms that the restored station still governed, so one restored from before a transfer would have continued the realm. | Reading the code after the second bug | Peers report the end of its last tenure too. |

A forced recovery also timed out in 1 of 47 runs although it had succeeded: the new key closed the sibling connection that carried
the response. The caller now also accepts a new leader as the answer.

## Not built

The new station imports the log only after the transfer commits, so the pause grows with the realm. Importing the headers ahead
would shorten it, but the bodies of foreign circles may not be sent earlier.

## A backup from before a root rotation

An independent run restored such a backup. `certify` could only sign a second rotation from the same key. The directory compared key epochs alone, so
peers accepted it, and V4 then refused the organization's events for good in realms that had seen the first. `certify --repeat-rotation` now signs the same
rotation again, and the directory and the handshake keep the lineage that they saw first. Commit certificates are still ordered by key epoch alone.
