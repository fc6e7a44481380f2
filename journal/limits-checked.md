# Independent check of the documented limits

A limit is no open bug only if the journal shows that it has no fix, it fails visibly where it can, and someone else has checked that argument. A costly fix is still a fix.
A model that wrote none of these arguments checked each row of [the table](../docs/guarantees.md#limits-that-no-fix-can-remove) against its journal entry, the manual and an earlier audit. It read the code for the stream's start and for retention's gaps. It ran nothing.

Of 24 rows, 13 are limits, 5 are limits only in part, and 6 are open bugs. The open bugs have left the table for the README's known issues. None of the fixes below was built.

| Limit | Argument | Verdict |
|---|---|---|
| [Commits that reached neither a peer nor the archive](collect-before-choosing.md) | The restored state is the same whether or not they existed | **Limit.** Their tokens get `invalid_cursor` |
| [A silent organization after `--reopen`](succession.md) | A station cannot tell a silent holder of later commits from one without any, and the operator has chosen to continue | **Limit.** The holder reports `diverged`. The permanent fork is [fixed](one-station-per-realm.md) |
| [A denial of a transfer](one-station-per-realm.md) | An idle realm has no succession to show, and a liar can certify one | **Limit.** The realm closes, and `doctor` names the station |
| [A stolen key's claim, or a withheld one](bugs/open-peer-limits.md) | The thief's certificate equals a genuine one, and opening the realm would fork it if it is genuine | **Limit.** The realm stays closed |
| [A stream's start in a late realm](succession.md#limits-that-no-fix-removes) | Only clocks order another station's commits against the start, and a wrong clock would skip events | **Limit.** `record_late_opening` excludes a takeover for the same reason: its former station can have committed it at any time |
| [Enrolments without an archive, and a backup from before the first grant](person-revocation.md) | An entry at every partner was rejected as not worth its cost. That backup [holds no secret](bugs/transaction-does-something-else.md) | **Open bug.** The entry is a fix, and the secret could come from the root key or the archive |
| [Retention after a recovery or a downtime](bugs/retention-trusts-stale-evidence.md) | A copy cannot show that the period was not changed later. By the station's own clocks, a downtime equals a step | **Limit** for the copy, and for a station without an outside clock. **Open bug** otherwise: a gap is recorded although partners confirm the time, and the store's clock is not asked |
| [A clone of whole machines](archive-ownership.md) | It has the files, paths and messages of the real station after a reboot | **Limit.** A command after each reboot would end unattended restarts. The row now names the loss |
| [A damaged or overloaded holder](bugs/damaged-commit-fails-report.md) | A peer answers `Unavailable` for both | **Open bug.** The member knows which it is, and only the protocol lacks that answer |
| [A transfer in a backup of 0.1](bugs/backup-disowns-transfer.md) | No record or confirmation exists, so it equals a forgery under the retired key | **Limit.** `doctor` names the commit |
| [One rolled-back node](rollback-check.md) | The two running nodes see what they would see after one failure, which they must survive | **Limit** for the reuse. **Open bug** that the returning holder [reports nothing in three cases](bugs/undetected-rollback.md#what-still-goes-unreported): it could compare commit hashes |
| [A damaged only copy](mirror-damage.md) | The bytes exist nowhere else | **Limit** if they are destroyed, since any redundancy is finite. **Open bug** for small damage, also in a [shared signature](shared-literals.md): parity would restore it for 1.6% of space |
| [The only manifest](bugs/lost-evidence.md) | A bundle holds its issuer's signature, so its hash cannot rebuild it | **Limit** if the signer's credential file is gone too. **Open bug** otherwise: the recovery could take the bundle from that file |
| [A redacted body in the Raft log](raft-log-erasure.md) | A transfer of any duration and erasure within a fixed time cannot both hold | **Open bug.** That is not shown. The note names a fix for the log, at a second fsync per commit, and a leader could send erasures beside the snapshot |
| [A new station that orders nothing](copy-before-transfer.md) | A realm has one station, which may censor | **Limit** of the trust model. Writes fail visibly |
| [A closed realm's redactions](bugs/closed-redaction-reaches-no-subscriber.md) | By itself, a node that lacks a passed redaction cannot tell lag from loss, so it repeats the list. A cursor has too few bits for all lists | **Limit** for the repetition. **Open bug** for the miss, already listed as `redaction_checksum`. The row's 12 bits were outdated |
| [An export alone](audit-head.md) | It equals, byte for byte, a genuine export of a station that has not rotated | **Limit.** The report says `unconfirmed` |
| [`unverified_absence`](refusals-of-a-mirror.md) | No digest covers the set of event ids | **Open bug.** The note names the fix, a new `rules_version` |
| [An invitation in transit](refusals-of-a-mirror.md) | The node has no station to ask, and one silent organization would keep every refusal from becoming final | **Limit** |
| [An idempotency key after 24 hours](transactions.md) | The journal has none | **Open bug,** although it is the documented lifetime. A station could keep keys within its disk budget. A key that a recovery has lost falls under the first row. The README does not list it, since the 24 hours are the key's contract |
| [An access server's key](access-server.md) | A person without a key of their own gets grants from the server, so whoever controls it can issue one | **Limit.** A key service would protect the file, but not the server. The row now says so |
| [The duration of a first search](refusals-of-a-mirror.md#hidden-and-absent-events) | It shows only the count of hidden events, which `skipped_count` states | **Limit** of P6, which hides no count. A faster index would conceal nothing |
| [UTF-16 without a mark](bugs/lines-accept-utf16-without-mark.md) | The same bytes are valid in both encodings | **Limit** |
| [A bare key as an id](secrets-in-errors.md) | It looks like an id, and remedies need whole ids | **Open bug.** No remedy needs an id that did not resolve, and new keys could have a prefix |

## Cases of the open bugs

| Bug | Case |
|---|---|
| Enrolments without an archive | `persons/recovery_without_archive_forgets_enrolment` |
| A backup from before the first grant | `upgrade/first_backup_of_0_3_0_frees_idempotency_keys` |
| Retention after a downtime | `retention/confirmed_downtime_postpones_expiry` |
| A damaged or overloaded holder | `recovery/damaged_commit_counts_as_overload` |
| One rolled-back node | `replication/rejoining_holder_discards_lost_commit` |
| A damaged only copy | `damage/flipped_bit_destroys_only_body` |
| The only manifest | `recovery_evidence/lost_manifest_of_0_2_0_loses_commits` |
| `unverified_absence` | `reads/member_cannot_verify_absent_event` |
| A bare key as an id | `privacy/error_quotes_bare_key_as_id` |

## A further argument

[An isolated replaced station](bugs/replaced-station-serves-clients.md#what-has-no-fix), the known issue `replaced_station`, is a **limit**. Its nodes get the same messages as during an outage of all partners and the store, in which they must commit.
A lease would separate the two only by stopping a healthy station in that outage.
