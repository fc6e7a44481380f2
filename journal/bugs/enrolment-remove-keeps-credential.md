# `enrolment remove` left an approved credential live

**Found by** a model acting as tester.

**Symptom.** After someone else had redeemed a code and a routine approval had run, the documented remedy succeeded and that person kept a credential under the address.

**Cause.** The command only edited the local roster.

**Fix.** It fails while the approved person has a live grant, and names the `person offboard` command to run first.

**Cost.** The command needs a reachable node.

**Test.** `persons/enrolment_remove_keeps_credential`.
