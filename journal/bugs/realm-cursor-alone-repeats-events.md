# A program that stores only the realms' cursors got events twice

**Found by** a model acting as tester. It was a regression against 6391ee76, whose documents say "store these to resume".

**Cause.** A [backlog](../backlog-of-a-later-circle.md) event's cursor is before the realm's position. A program that stored it, and no marker, resumed from there.

**Fix.** Until a Python or TypeScript program has passed a marker, which proves that it stores them, a backlog event has the realm's position as its `cursor`. The SDK must still tell whether the program has stored [that event's cursor](sdk-marker-passes-unhandled-event.md), so successive ones get 961 different paddings, such as `9.00` and `09.000`, which every node reads as `9.0`. Another model noticed that two paddings would lose events of a program that stores a cursor per batch. Rust programs resume with `get_cursors`, which has the markers.

| Rejected | Why |
|---|---|
| No backlog for such a program | A first subscription has no markers either, and would skip events again |
| The event's own cursor while the program updates the map that it has passed | It can update that map, and still save only the realm's row |
| The node recognizes a backlog's cursor | It cannot know how far the realm had been sent |

**Tests.** `clients/realm_cursor_alone_repeats_events` and `clients/first_subscription_resumes_backlog`.

**Cost.** In a subscription without markers, a backlog event's cursor does not name the event. A program that stores no markers and stops inside a backlog does not get the rest; with 6391ee76 it got none of it.

**Replaced** by [a log of changes](backlog-cursor-names-other-event.md), with the same tests.
