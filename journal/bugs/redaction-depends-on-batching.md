# A redaction's effect depended on batching, restarts and releases

**Found by** models acting as testers: `deletion/confirmed_redaction_of_put_has_no_effect`, `deletion/redacted_put_blocks_reads_after_restart` and `deletion/early_redaction_hides_current_record`.

**How it showed.** A redaction that committed with or before its `record.put` had a receipt and no effect at the station. A member that joined later erased the value, and after a restart could not read past it.
A node that released the put reported the current value as gone.

**Cause.** The ledger ignored a redaction of a current value, and judged "current" by a state that could be a whole segment ahead. Reads of released history did not judge it at all.
The leader's check did not see a put in the same proposal.

**Fix.** A body is redacted once the log has a matching redaction and the body is not a current value. The ledger keeps a redaction of a current value in its metadata and carries it out with the record's next write,
so any batching ends in the same state. The archive erases the value when it takes that write (`archive/deferred_redaction_stays_in_archive`). Early redactions cover record writes too. The leader judges a redaction after the put of its proposal is applied. A value that an earlier build erased without an index key reads as `redacted`.

**Rejected.** Erasing current values would lose data in existing logs. Ignoring such a redaction for good would leave a receipt without an effect.

**Cost.** About 150 bytes of memory for each waiting redaction. While a realm has one, each of its record writes is read back once. A node does not judge again what an earlier build has applied; a new redaction of the replaced value settles it.

**Tests.** The cases, `erasure::redaction_of_a_current_value_takes_effect_with_the_next_write_in_any_batching`, `remote::released_value_with_an_early_redaction_is_readable_until_it_is_replaced`
and `batch_order::redaction_is_judged_with_the_events_of_its_own_request`.
