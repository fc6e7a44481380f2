# A complete listing showed policies and claims that no commit had

**Found by** a model that tested the fix for listings that span commits. The test is `records/listing_misreports_policy_and_claim`. A protected record was listed without its protection, and a claimed task as free.

**Cause.** `record-changes` omitted `task.*` actions, took claims from the current state instead of the range's end, and gave a replaced version no policies.

**Fix.** A `task.*` action is a change, and holds and claims are rebuilt from the log. Policies and `is_last_attempt` come from the current state. If a later entry has replaced that state, the range is extended to the head. Extending for every replaced version was rejected: under steady writes, such a listing might never end.

**Open.** The node looks only at one page of later entries (1,000, or 2 MiB), and not at those after an extension that it includes. Beyond that, a record that was deleted or protected since shows its newer policies, and a task that was written since can lack `is_last_attempt`. An exact answer needs a state that is pinned for the whole listing.

**Cost.** One more search per request, and one read of the put for each task that changed in a page. Not measured.
