# `forward` repeated a batch as it had first rendered it

**Found by** two testers, on 6391ee76.

**Symptom.** A receiver that was down later got text that had been redacted meanwhile, also after the grant's revocation. A batch above the receiver's body limit was retried for good.

**Cause.** The retry loop held only the rendered body, and the stream's buffers held later events.

**Fix.** Each retry reads its events again and omits the redacted and expired bodies, which also ends the command after a revocation. After a failure the stream is opened again. Status 413 halves the batch.

**Open.** Behind a backlog without a failure, buffered text is still sent (`privacy/slow_webhook_receives_redacted_message`, `privacy/fast_webhook_receives_redacted_message`). Opening the stream again after each slow delivery starved all realms but the first (`clients/slow_webhook_starves_realm`), and was undone. Reading a batch again by the age of its events is untried.

**Tests.** `privacy/forward_sends_redacted_message`, `clients/webhook_backlog_exceeds_body_limit`.

**Cost.** One read per event and retry. A retry whose content has changed has another `webhook-id`.
