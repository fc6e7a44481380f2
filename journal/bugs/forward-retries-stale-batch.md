# `forward` repeated a batch as it had first rendered it

**Found by** two testers, on 6391ee76.

**Symptom.** A receiver that was down later got text that had been redacted meanwhile, also after the grant's revocation. A batch above the receiver's body limit was retried for good.

**Cause.** The retry loop held only the rendered body, and the stream's buffers held later events.

**Fix.** Each retry reads its events again and omits the redacted and expired bodies, which also ends the command after a revocation. After a failure, or a delivery of over 1 s (a second tester's find), the stream is opened again. Status 413 halves the batch.

**Tests.** `privacy/forward_sends_redacted_message`, `privacy/slow_webhook_receives_redacted_message`, `clients/webhook_backlog_exceeds_body_limit`.

**Cost.** One read per event and retry. A retry whose content has changed has another `webhook-id`.
