# Concurrent approvals enrolled one address twice

**Found by** a model acting as tester.

**Symptom.** Two machines approved one address at the same time, and two persons had it.

**Cause.** The name was checked only before the grant. Names are salted in the log, so the station cannot refuse a duplicate.

**Fix.** The approval checks again before it publishes the bundle. It skips a duplicate, and revokes the grant if this run has issued it.

**Cost.** One more list of persons. Both approvals can yield, and then need `enrolment remove` and a new import. A command that is killed before its revocation leaves an unpublished grant listed [until it is repeated](interrupted-duplicate-keeps-live-grant.md).

**Test.** `persons/concurrent_approvals_enrol_person_twice`.
