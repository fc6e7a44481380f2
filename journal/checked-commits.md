# A client's check holds at its event's commit

Three client operations checked a realm and then sent an event, so a commit in between voided the check.

| Bug | Found by | Test |
|---|---|---|
| `invite` opened content that had committed after its check | A model acting as tester | `privacy/invitation_opens_concurrent_post` |
| Concurrent `circle create` commands made circles of one name | The same | `clients/concurrent_creations_duplicate_circle_name` |
| `retry_task` undid an extension of the same credential | A model's review | `sdk/behaviour/cases/checked_commits.toml`, which has all three |

Only the third option was built.

| Option | Assessment |
|---|---|
| A new action or field, which members verify | Released members cannot decode it, and every invitation would raise the realm to rules version 2 |
| The client checks again afterwards and undoes its event | The guest has read by then. A duplicate name is ambiguous until the loser leaves, and for good if it crashes |
| **The nonce names the commit of the check, and only the station judges it** | No format changes, old logs stay valid, and released members apply the commits |
| The basis names that commit | A client signs again on a newer basis, and the station could not tell an invitation from a plain `member add` |
| The station refuses every duplicate name | It reads up to 4,096 bodies per creation, and `realm continue` could not copy existing duplicates |

The leader judges additions and creations before it proposes them, from its ledger and its undecided proposals, as it does redactions. That needs no state-machine level, and keeps the scan off the thread that applies commits. An event that meets an undecided rival [is judged again](bugs/concurrent-loser-gets-unknown-outcome.md) after its proposal. The put is judged in the state machine, beside the existing rule for claims.

**Cost.** One comparison per event. A checked event makes its proposal run on a worker, and a proposal scans at most 65,536 entries; beyond that an invitation fails with `limit_exceeded`. A write to a circle that is being opened can get one `overloaded`. One random nonce in 2^32 has the prefix.

**Not covered.** Released clients set no such nonce, and released stations ignore it. Two persons can still create one name, since neither sees the other's circle.
