# An import on another machine enrolled a person again

**Found by** a model acting as tester.

**Symptom.** The same CSV file, imported with another `REALMLOG_HOME`, gave a new code and a second person. `person offboard EMAIL` was then ambiguous.

**Cause.** The import and the approval consulted only the local roster.

**Fix.** Both also consult the names of the live person grants.

**Cost.** One more listing of grants. The station does not enforce unique names, so two approvals of one address that run at the same moment on two machines can both succeed.

**Test.** `persons/second_machine_enrols_person_again`, `persons/two_rosters_enrol_person_twice`.

**Superseded** by [one replicated fact](../person-revocation.md), which closes what is open here and replaces the cases that ran an old program.
