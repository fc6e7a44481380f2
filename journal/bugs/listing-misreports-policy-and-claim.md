# A complete listing showed policies and claims that no commit had

**Found by** a model that tested the fix for listings that span commits. The test is `records/listing_misreports_policy_and_claim`. A protected record was listed without its protection, and a claimed task as free.

**Cause.** `record-changes` omitted `task.*` actions, took claims from the current state instead of the range's end, and gave a replaced version no policies.

**Fix.** A `task.*` action is a change, and holds and claims are rebuilt from the log. Policies and `is_last_attempt` come from the current state. If a later entry has replaced that state, the range is extended to the head. Extending for every replaced version was rejected: under steady writes, such a listing might never end.

**Under load.** That fix looked only at one page of later entries, and not at those after an extension. `records/listing_under_load_shows_newer_policy` lists a protected value without its protection. Now policies and `is_last_attempt` come from a copy-on-write snapshot of the three tables. A range with more than a page of later entries is extended to the snapshot's commit, and the node keeps the snapshot for 5 s after each page, so one extension ends the listing at any write rate. At another node, or beyond 16 kept snapshots, the range is extended again, which costs time and stays exact. Searching the log backward was rejected: a reservation can be as old as the realm.

**Cost.** One more search per request, and one read of the put for each task that changed in a page. Each request also clones the tables' chunk lists, one pointer per 64 to 128 entries. Not measured.
