# `forward` stopped all realms, or sent redacted text, when it could not read a body again

**Found by** a model by reading [the earlier fix](forward-retries-stale-batch.md), and shown by another.

**Symptom.** While the node had dropped a held event and its station was down, no realm was delivered. After the reader's removal from a circle, a retry had the text of a message that had been redacted since.

**Cause.** A batch could only be retried whole, or sent with the bodies as first read.

**Fix.** `forward` takes that realm out of the batch, keeps its cursor and markers, and opens the stream again. The node sends the events when the reader can read them, so none is skipped.

**Rejected.** Sending such an event without its body: the cursor would pass a text that was never redacted.

**Cost.** A removed reader's webhook does not get the events that were waiting at the removal, unless the reader returns; a restart had that effect already. Other realms wait once for the retry timeout. A realm that has stopped is still delivered as first read.

**Tests.** `clients/unreadable_realm_blocks_webhook` and `privacy/removed_reader_forwards_redacted_message`.
