# A closed or left realm of a withdrawn organization failed every `--wait`

**Found by** a model acting as tester.

**Symptom.** `grant revoke --wait` exited with 6 for good, since `remove-organization` cannot change such a realm.

**Cause.** The wait counted every stored realm whose last commit lists the withdrawn organization.

**Fix.** It counts only realms that are not closed and that the own organization is in.

**Cost.** None.

**Test.** `reads/withdrawn_station_fails_every_wait`.
