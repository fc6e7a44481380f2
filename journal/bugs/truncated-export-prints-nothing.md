# `audit events` printed nothing of a truncated export

**Found by** a model acting as tester.

**Symptom.** An export without its last byte gave only the error.

**Cause.** Pages are verified in groups of eight, and a failure to read a frame discarded the unfinished group.

**Fix.** That group is verified and printed before the error is returned.

**Cost.** None.

**Test.** `clients/truncated_export_prints_nothing`.
