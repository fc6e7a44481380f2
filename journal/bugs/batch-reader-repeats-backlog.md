# A program that stored one cursor per batch repeated a backlog for ever, or missed events

**Found by** a model acting as tester, by reading when the Python and TypeScript SDKs write markers.

**Symptom.** A program took some events from the stream of all realms, stored the last cursor and subscribed again. It got the first events of a circle's backlog in every batch. If it was removed from a circle during a batch, it missed that circle's events after its return.

**Cause.** Markers changed in the caller's map only [while it had the last event's cursor](sdk-marker-passes-unhandled-event.md), and only the first backlog event had a pending entry. The changes during a batch ended with the subscription.

**Fix.** Every such change is a pending entry of the map. One further entry per realm names the last yielded event, and the next subscription accepts the changes if the caller has stored that cursor. A removal is written at once, because it is valid with any earlier cursor.

**Rejected.** A condition in each entry: a program that never stores a cursor would rewrite all of them at every event. One condition without a group tag: a store that only overwrites keys keeps old entries, which a later condition would revive.

**Cost.** None that was measured. The map has one more key per realm while changes are pending.

**Replaced.** This fix failed a program that stores an earlier cursor than that of the last event it has taken. [A log of changes](backlog-cursor-names-other-event.md) has replaced it.

**Tests.** `clients/batch_reader_resumes_all_realms`.
