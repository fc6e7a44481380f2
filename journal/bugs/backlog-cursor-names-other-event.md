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

## Open

Both were studied by reading, and nothing was built.

**`marker_log`** (`clients/unstored_cursors_grow_without_bound`). The program may still store any cursor that it has been given, and each needs its own markers. They depend on when the stream judged membership, so the node cannot derive them. The history must therefore be in the log or in the cursors, and released programs expect two numbers there. A bounded log would have to repeat, omit or refuse for an old cursor.

**`rejoined_circle`** (`clients/realm_cursor_alone_repeats_rejoined_circle`). A realm that is listed without markers gets them only for the circles that are readable then.

| Option | Why not |
|---|---|
| No backlog before such a start | `get_current_cursors` makes the same request, and is promised the backlog |
| A backlog starts at the reader's last removal | A stream that was closed during the whole membership would lose those events |
| Mark the former circles at the start | No state holds former memberships, so each start would scan the realm's log |
| **Left to try:** keep the start's cursor as one more marker, and begin a first backlog at the reader's last removal before it | It is exact. It needs a search for removals from the circle, its ancestors and of the organization, also in dropped history. The marker differs per stream, so it must stay outside the shared markers. That was too large to test in the round's last session |
