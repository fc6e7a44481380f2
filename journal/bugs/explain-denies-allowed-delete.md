# `explain` denied a delete without a key

**Found by** a model acting as tester.

**Symptom.** Every client said `unknown_record` to an owner who may delete any record.

**Cause.** Clients send the zero key for any record, and the dry run looked that record up.

**Fix.** The route does not count the absence of the zero key as a denial.

**Cost.** None.

**Test.** `clients/explain_denies_allowed_delete`.
