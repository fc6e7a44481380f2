# A failed `grant issue` left a live person

**Found by** a model acting as tester.

**Symptom.** With an `--output` that cannot be created, the command exited with status 2 after enrolling the person. The retry created a second person with that name.

**Cause.** Only the existence of the file was checked before the commit.

**Fix.** `grant issue` and `person rotate-key` first write a temporary file beside the output. If `grant issue` still cannot save the file, it revokes the grant, or exits with status 1 and names it.

**Cost.** None.

**Test.** `persons/failed_issue_leaves_live_person`, `persons/unwritten_credential_leaves_live_person`.
