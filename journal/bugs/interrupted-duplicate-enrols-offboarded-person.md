# An approval published a duplicate of an offboarded person

- **Found by:** a tester, a model, that reviewed an earlier fix.
- **How it showed:** The later of two concurrent approvals lost its connection after its grant. Once the other person was offboarded, the next bulk approval published the duplicate.
- **Cause:** `Roster::record_persons` replaced the offboarded person's id with the duplicate's.
- **Fix:** The person of an entry's own approval attempt never replaces a recorded person. The repetition [revokes the duplicate](interrupted-duplicate-keeps-live-grant.md).
- **Cost:** An interrupted approval that has seen another person with its address cannot be completed: the address needs `enrolment remove` and a new code.
- **Test:** `tests/cases/offboarding/interrupted_duplicate_enrols_offboarded_person.py`.

**Superseded** by [one replicated fact](../person-revocation.md), which closes what is open here and replaces the cases that ran an old program.
