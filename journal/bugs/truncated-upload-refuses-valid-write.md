# A truncated upload fails a valid write with `invalid_request`

**Found by** a model, in a load test through a proxy with random faults.

**How it showed.** If a proxy ends the client's direction of a connection within a request's body and still forwards the response, the Python and TypeScript SDKs fail every write of that batch at once with the final `invalid_request`, or with `unknown_outcome` after an earlier attempt. No refused write committed. The command line repeated the write.

**Cause.** `realmlog-api/src/request_limits.rs` reports an I/O error in a body as `InvalidRequest`, whereas a paused body gets the retryable `Timeout`.

**Fix.** The node answers `timeout`, unless the chunked encoding is malformed. The access server answered 413 `invalid_request` to a truncated or late upload of the console or MCP, which the page showed as "Not saved". It now answers 503. Its small OAuth, SCIM and `/access` bodies still get axum's 400 (`clients/access_server_refuses_truncated_request`).

**Test.** `clients/truncated_upload_refuses_valid_write`. Also `truncated_body_is_retryable` in `realmlog-access/src/uploads.rs`.
