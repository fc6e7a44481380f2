# A backlog event's cursor named another event, and a lagging reader repeated or missed events

**Found by** two models acting as testers, in the [earlier](realm-cursor-alone-repeats-events.md) [fixes](batch-reader-repeats-backlog.md) of the Python and TypeScript SDKs.

**Symptom.** In a first stream of all realms, a backlog event's `cursor` gave a wrong record version, skipped events as `after`, and included later ones as `before`. A program that stored an earlier cursor than that of its last event got a backlog again, and missed events if its store never deleted keys.

**Cause.** Two numbers had to name the event, the realm's position and the markers' state. Three fixes in a row guessed the state from whether the caller had stored the last cursor.

**Fix.** Every prefix of the stream is a valid state, so the SDK restores the prefix that ends before the event after the stored cursor. A backlog event's cursor is its own, followed by the realm's position, a count and the circle, which orders all of a realm's cursors. One key per realm logs the marker changes, each with the preceding event's cursor. The paddings, conditions, groups and the rule for removals are deleted.

| Rejected | Why |
|---|---|
| All markers in every event's cursor | It changes every cursor that a released program sees, by 25 bytes or more per circle |
| A second field for resuming | Released programs store `cursor`, and would repeat events |
| A bound on the log | Dropping a change can lose events |

**Cost.** A backlog event's cursor has six fields, so it does not equal its receipt's. While a program stores no cursor, the log grows by about 100 bytes per marker change, and is written whole at each one.

**Tests.** `clients/backlog_cursor_names_event` and `clients/lagging_reader_repeats_backlog`. `clients/first_subscription_resumes_backlog` now also requires the rest of a backlog without markers.
