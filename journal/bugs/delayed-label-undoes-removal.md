# A delayed request set a label after its removal

**Found by** a tester, on 6391ee76.

**Symptom.** A label appeared after a later command had confirmed that there is none.

**Cause.** A change to the stored text recorded no version, so it superseded nothing.

**Fix.** A request with a version always records a change.

**Test.** `clients/delayed_label_undoes_removal`.
