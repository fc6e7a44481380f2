# A partner's outage ended the stream of all realms

**Found by** a model acting as tester.

**Symptom.** A reader joined a circle whose backlog their node had dropped, and the realm's station went down. The stream reconnected in a loop, and `tail --all` exited with 6 after the retry timeout, also for the realms of the reader's own organization. An old cursor had the same effect.

**Cause.** `storage_unavailable` of one realm closed the whole stream.

**Fix.** While that realm's station is unreachable, only the realm waits, with the stale reason `station_unreachable`. The node opens it again once a second.

**Rejected.** Doing so for every `storage_unavailable`. If the node's own disk or its mount of the archive has failed, closing the stream moves the client to another node.

**Test.** `reads/dropped_backlog_ends_all_realms`.
