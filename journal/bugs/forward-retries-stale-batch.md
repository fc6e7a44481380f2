# `forward` repeated a batch as it had first rendered it

**Found by** two testers, on 6391ee76.

**Symptom.** A receiver that was down later got text that had been redacted meanwhile, also after the grant's revocation. A batch above the receiver's body limit was retried for good.

**Cause.** The retry loop held only the rendered body, and the stream's buffers held later events.

**Fix.** Each attempt reads its events again and omits the redacted and expired bodies, which also ends the command after a revocation. Status 413 halves the batch.

| Tried or considered | Result |
|---|---|
| Reading again only after a failure | Behind a backlog, buffered text was still sent |
| Opening the stream again after each slow delivery | It starved all realms but the first (`clients/slow_webhook_starves_realm`) |
| Reading again by the age of the events | Not built. The client knows only the commit time, which is another machine's clock |

**Tests.** `privacy/forward_sends_redacted_message`, `privacy/slow_webhook_receives_redacted_message`, `privacy/fast_webhook_receives_redacted_message`, `clients/webhook_backlog_exceeds_body_limit`.

**Cost.** One page of events per realm and attempt, so the node reads each forwarded body twice. A retry whose content has changed has another `webhook-id`.
