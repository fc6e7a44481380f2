# Idle streams made a node close other clients' large writes

**Found by** a model acting as tester, in a review of b2050da: `overload/idle_streams_block_large_writes`.

**How it showed.** One agent opened 1,400 streams with bodies of 256 KiB. Another person's post of 900 KiB then lost its connection at each retry.

**Cause.** A stream's request counts in the backlog for the stream's life, and a full backlog closed the connection that held most, which was the writer's.

**Fix.** While the backlog is full and streams hold more than half of it, the oldest streams are closed first. Their bodies stay counted, because a stream keeps its parsed list of realms, and a list fills the backlog as well as white space does.

**Test.** The case, and `streams_that_fill_the_backlog_are_closed_before_a_larger_request`.

**Cost.** With a full backlog, a stream whose request exceeds 48 KiB can be closed, and its client resumes it.
