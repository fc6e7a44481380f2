# A writer could grow a full station without bound

**Found by** a model acting as a tester, after [erasures had lost their limit](full-station-refuses-erasures.md).

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `disk/redactions_of_edit_grow_full_station` | 50 of 50 redactions of one message committed | A repetition was recognized by its covered post, and the message had only an edit | A redaction that found no post counts too |
| `disk/padded_erasures_multiply_full_station` | 6,000 erasures added 25 MiB to a full station of 16 MiB | Each could have a body of 4 KiB | 256 bytes, or for a deletion as much as its record has |
| `disk/ineffective_redactions_pass_used_share` | A partner beyond its share committed 6,250 redactions of one message, and the station refused its own people | Only a full disk required an effect | A used share does too |
| `disk/refused_erasures_exceed_budget` | A non-member took a node to 134% of its budget | Refused erasures enter the Raft log, and nothing made them wait for a checkpoint | Over 95% they wait for an overdue checkpoint, which alone gave 121%. A non-member's long bodies wait like content |

`erasures_at_the_budget_wait_for_an_overdue_checkpoint` tests the wait.

**Rejected.** A dry run that keeps invalid erasures out of the log. A final refusal could be wrong behind a write in flight. A retryable one would hide `stale_basis` and `version_conflict`, and each exempted code is a way around it.

**Cost.** On a full station, the deletion of an absent record with a key above 248 bytes gets `storage_unavailable` instead of `unknown_record`.

**Open.** Valid erasures still pass the budget (`disk/redactions_exceed_budget`), and so can the refused ones in flight. Each stored event allows a fixed number of them: a record allows a deletion, 8 checks and 2 redactions, each with its signer's evidence.
No cheap rule keeps both promises. A redaction's commit is about as large as a short post's and frees almost nothing, so its room would have to be [reserved with every post](full-station-refuses-erasures.md).
