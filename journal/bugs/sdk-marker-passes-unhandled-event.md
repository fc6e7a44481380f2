# The Python and TypeScript SDKs stored a marker before its event was handled

**Found by** a model acting as tester.

**Symptom.** A program whose handler failed, and which subscribed again with its `cursors`, never got that event of a circle's backlog.

**Cause.** The SDK advanced the circle's marker in the caller's map before it yielded the event.

**Fix.** A realm's markers change in that map only while it has the cursor of the realm's last yielded event. During the yield the new marker is under a second id, which the next subscription accepts only if the realm's cursor equals it.

**Rejected.** Advancing the marker only after the yield: a program that saves the map in its handler would get the event again after a restart.

**Tests.** `clients/failed_handler_loses_backlog_event`, and for repeats `sdk/behaviour/cases/reading.toml`.

**Replaced** by [a log of changes](backlog-cursor-names-other-event.md), with the same tests.
