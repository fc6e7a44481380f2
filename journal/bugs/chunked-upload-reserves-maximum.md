# A small chunked upload reserves 8 MiB at the access server

**Found by** a model, by reading, and shown with a unit test.

**How it showed.** A person's fifth concurrent MCP or console request without `Content-Length` got 429, whatever its size. A waiting tool call keeps its reservation.

**Cause.** `UploadBudget::read_body` reserved the maximum for a body of unknown length.

**Fix.** The reservation starts at the declared length, and grows with the bytes that arrive.

**Test.** `chunked_body_reserves_only_its_length` in `realmlog-access/src/uploads.rs`.
