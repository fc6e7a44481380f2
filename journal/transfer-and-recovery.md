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
rotation again, and the directory and the handshake keep the lineage that they saw first.

## Certificates under conflicting root rotations

Commit certificates were still ordered by key epoch alone. The suspected defect was that a node accepts relayed commits under a rotation that conflicts with the one
that it knows. The scenario `conflicting_rotation_retires_no_key` showed a worse one: a single pushed certificate of a higher generation retired the genuine key.
The directory refused the thief and the epoch table refused the owner, so the organization lost its connections and its realms stalled without a proof.

| Option | Verdict |
|---|---|
| Refuse certificates outside the lineage that the node saw first | Rejected. The result would depend on arrival order. A station could show each member its own lineage and history, and neither would accept the other's half of the fork proof |
| Refuse those that conflict with the station's frontier in the realm | Rejected without building it. It is a function of the log, but changes the validity rules of format 1. A fork proof is judged without the state at its position, so the thief could still stop the realm |
| A higher epoch retires only certificates of its own root and that root's predecessors | Chosen. V4 orders epochs in the same way, and the result does not depend on arrival order |

So accepting the relayed commits is correct: both rotations are signed by the same key, and no evidence tells the owner from the thief. Two histories now end in a
quarantine with a proof. The design says that any higher epoch retires a lower one; this narrows "higher" to one lineage.
A thief can choose an epoch that no `Resume` exceeds. Closing that needs a rotation that its key cannot sign twice, which is a new format.
