# `audit events --circle` merged two circles

**Found by** a model acting as tester.

**Symptom.** Two circles had one path. The command printed the events of both, with status 0.

**Cause.** Each event was compared with the path on its own.

**Fix.** The command collects the matching ids, stops printing at the second, and fails with their list. `--author` does the same.

**Cost.** None.

**Test.** `clients/audit_filter_merges_circles`.
