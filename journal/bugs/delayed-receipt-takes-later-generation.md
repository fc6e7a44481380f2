# A delayed receipt of a lost commit named another event

**Found by** a model reading the code, after a fault check had shown that a node can hold a receipt across a recovery.

**How it showed.** With a proxy that held one response during a recovery, two writes returned the same cursor and record version.

**Cause.** A receipt names no generation, so each SDK used the one that it knew after the receipt had arrived. The first suspect was the node's wait for a hint. That only lengthens the delay: a proxy, a paused client or a concurrent read does the same.

**Fix.** A generation counts only if the client knew it both before the request and after the receipt. Otherwise the client submits the same event again, which returns the kept position, commits anew, or ends as `unknown`.

| Rejected | Why |
|---|---|
| The node withholds such a receipt | The delay can follow the node |
| The client reads the event at that position | It needs `read`, and waits for a mirror |
| The head names the generation's key epoch | Generations of 0.3.0 have none |

My first version chose the generation before it had checked a new station, which is how a client learns of a recovery that a transfer has followed. `writes/committed_write_reported_unknown` caught that.

**Test.** `test_delayed_receipt_of_a_lost_commit` in `sdk/behaviour`.

**Cost.** One more request for a client's first write after a recovery. The SDKs of 0.3.0 keep the bug.
