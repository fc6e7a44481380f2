# `person offboard` took errors for answers

**Found by** a model acting as tester: `offboarding/stale_offboarding_file_keeps_key`, and a lead from reading. A model acting as developer found the third case by reading.

**Symptom and cause.**

- Any failure of the grant listing, such as an outage, counted as "no live grant". The command then revoked the grants in the file of an earlier offboarding and succeeded, while the current key worked.
- A permanent error during the search for holds ended the search, and the realm was reported as left.
- A version conflict counted as the end of a hold, although the conflicting write can be an extension that was under way.

**Fix.** The file is used only after a listing that is empty. A circle that cannot be searched is listed under `remaining_holds`, and the other circles are still searched; after any other error the person stays in the realm. After a conflict the record is read again at the station's head.

**Cost.** None.

**Tests.** The case script shows the first. The other two have no test, since they need a write at one point of the command's run.
