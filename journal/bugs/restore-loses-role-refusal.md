# A refused removal committed after a restore

**Found by** a model that read the fix of [permanent refusals](permanent-refusal-commits-later.md).

**How it showed.** An admin's removal of an owner was refused, and the owner was demoted. After a restore from an earlier backup, a copy of the removal committed.

**Cause.** The record of the refusal is in neither the archive nor a member's log.

**Fix.** The state machine records when a recovery lets the station sign. It refuses an admin's `member.remove` or `member.set_role` with `role_newer_than_basis` if the basis precedes both that time and the realm's
last change of authority. SDKs then sign it again.

**Cost.** One more round trip for such an event.

**Tests.** `transfer::retry_outcomes::refusal_of_an_owners_removal_outlasts_a_restore`. A related suspicion was wrong: the retry of such an event that has committed gets its receipt, because every refusal is followed by a search
of the log (`retry_of_an_admins_removal_gets_its_receipt_after_a_transfer`).
