# Small writes hide the Rust SDK's silent HTTP/2 connection from a large write

**Found by** a model, by reading, and shown with real processes.

**How it showed.** A client posts small messages, and its idle HTTP/2 connection becomes silent, as when a firewall drops it. A write of over 128 KiB then uses that connection for every attempt, and ends with `unknown_outcome` after 36 s, although the node is healthy.

**Cause.** `Node::reconnect_if_silent` has one `Activity` for all submissions. Small batches use the pipelined connection and large ones the pool, so the answers on the first count for the second. By reading, a timeout of a read on that connection ends the fault.

**Fix.** Each HTTP/2 and pipelined connection has a `ConnectionActivity`. A timeout discards every connection that has had a request but no response since the attempt began, whatever the others answered. That also covers a silent pipeline beside large writes that succeed, which has no test.

**Cost.** Two clock readings for each request. The first attempt still takes its whole timeout, because the node is not silent.

**Test.** `clients/large_write_keeps_silent_connection`.
