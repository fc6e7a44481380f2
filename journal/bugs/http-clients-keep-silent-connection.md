# `forward` and the console keep using an HTTP/2 connection that has timed out

**Found by** a model, by reading, and shown with real processes.

**How it showed.** Behind a TCP load balancer, one paused node of three makes every request of the console fail with 503, although the balancer has taken that node out of service and the access server is ready. After the connection to an HTTPS webhook has become silent, `forward` repeats its batch on that connection, and delivers nothing although a new one would work. Both need a peer that still acknowledges TCP data, such as a proxy or a paused process.

Longer runs did not recover in 300 s. `forward` recovers if the peer's close reaches it.

**Cause.** `object_store` enables reqwest's feature `http2`, so the clients of `configure_client` in `realmlog-access/src/http_client.rs` negotiate HTTP/2 over TLS. A timeout then resets only its stream. The connection stays in the pool, no ping checks it, and the repetitions keep it from becoming idle. With HTTP/1.1 a timeout closes the connection. By reading, the client for identity providers has the same fault.

**Fix.** `configure_client` (webhooks, identity providers, client metadata, `login`, the console) and the operator client use only HTTP/1.1, as the archive's client does by default. Pings were rejected: they wait behind an upload on a slow link, and would close a working connection.

**Cost.** One connection for each concurrent request. Each idle connection to a silent peer fails one request.

**Tests.** `clients/console_keeps_connection_to_paused_node` and `clients/webhook_keeps_silent_connection`.
