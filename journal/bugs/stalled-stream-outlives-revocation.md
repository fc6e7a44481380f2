# A stalled stream outlived its revocation

**Found by** a model acting as tester: `overload/stalled_stream_outlives_revocation`, which is the test.

**How it showed.** Revoked agents that had stopped reading kept all subscriptions of their person, whose own subscription got `overloaded`.

**Cause.** A stream checked its grants only when its connection polled it.

**Fix.** A task checks the grants and the token of a stream that has not been polled for 4 s. If they have ended, it replaces the stream with its `close` message, which frees the subscriptions.
The connection stays open, because over HTTP/2 it can carry other readers' requests.

**Cost.** One timer per stream, and one read barrier per stalled stream every 4 s.
