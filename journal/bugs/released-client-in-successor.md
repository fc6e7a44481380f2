# A released client repeated a key and lost an update in a successor

**Found by** a model acting as tester.

**Cause.** The node resolved a name to the accepted successor for every client, and only new clients check the old realm's keys and read versions.

**Fix.** The node lists the old realm beside its successor. New clients drop it, and a released one reports an ambiguous name with both ids.

**Rejected.** Resolving the name to the old realm for released clients: their reads would be stale without a word. A request parameter: released nodes refuse it.

**Cost.** A released client needs the successor's id. An HTTP client must drop a listed realm whose `successor` is listed.

**Test.** `successors/released_client_repeats_key_in_successor`.
