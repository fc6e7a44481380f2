# Client routes escape the node's memory bounds

**Found by** a model acting as tester: `overload/partial_uploads_escape_budget`, `all_realms_stream_escapes_budget`, `unread_receipts_escape_budget` and `concurrent_lists_exhaust_memory`.
A model's review of every route added `small_streams_escape_budget`, `pipelined_responses_escape_budget` and `slow_upload_times_out`.

**How it showed.** Clients, some without a credential, made a node hold 0.9 to 2.9 GB. An honest upload that took over 30 s failed.

**Cause.** Each route had to ask for its charge. Only `GET` responses and bodies read through one extractor had one. The pipelined path, `/join` and the operator routes had none.
Bodies under 16 KiB were free, although one HTTP/2 connection has 65,536 streams. Only pages were bounded while they waited for a read barrier.

**Fix.** `request_limits.rs` reads every body and charges every response outside the router. A route under `/v1` is a read unless it is listed, which also takes audit pages and explanations off the thread that serves Raft.
`pipeline.rs` charges its buffers whenever its task waits, and frees them when idle. What is small or complete counts as its connection's backlog: nothing is refused for it, and the largest holder is closed.
A read's result needs a size estimate to compile. The body timeout measures silence.

One permit per read for its whole duration was rejected: reads wait for commits and bodies, so a few would block all others.

**Test.** The seven cases, and `stalled_clients` in the system tests.

**Cost.** A lock of the connection per request and chunk, and an allocation per response. Not measured. A body is now read before its request is authenticated.
Each connection's fixed buffers for TLS and hyper are bounded only by the connection limit.
