# `forward`, `login` and the access server misread the proxy variables

**Found by** a model acting as tester.

**How it showed.** `NO_PROXY=HOST:PORT` was ignored, and a SOCKS `ALL_PROXY` was used. Behind a proxy, the access server offered client metadata documents and could fetch none, so no MCP host that prefers them could connect.

**Cause.** These clients used reqwest's rules instead of those of `realmlog-net`. The client for documents uses no proxy, because it must see the address that it connects to.

**Fix.** `realmlog-net` selects the proxy of every request. With a proxy and no `mcp.private_client_origins`, the server does not offer documents, so a host registers. It still accepts a document that it can fetch.

**Tests.** `clients/forward_and_login_misread_proxy_variables` and `mcp/client_document_ignores_proxy`.

**Cost.** An `https://` proxy, which no document named, is now refused with the expected form.
