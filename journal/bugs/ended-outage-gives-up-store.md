# A recovery gave up the store for an outage that had ended

**Found by** a tester (a model). A regression of [the fix for unreadable objects](unreadable-object-delays-each-realm.md).

**How it showed.** After two outages of seconds, `station recover --skip-archive --wait 30` gave up the store, and did not fetch a body that a member had.

**Cause.** Only a later search for missing bodies reset the outage's start time, and none ran while the member was down.

**Fix.** During such an outage the node probes the store every 500 ms, and resets the start time when it answers.

**Test.** `recovery_archive/ended_outage_gives_up_store`, a slow case.

**Cost.** Up to two listings per second during the outage.
