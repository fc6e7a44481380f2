# The access server's console ignores `HTTPS_PROXY`

**Found by** a model, by reading, and shown with real processes.

**How it showed.** If only a forward proxy reaches the nodes, the access server is ready and people can sign in, but every request of the console to a node gets 503 "no node answers". operations.md says that the access server uses the proxy.

**Cause.** `create_node_client` in `realmlog-access/src/http_client.rs` calls `no_proxy()`. The server's other requests to the nodes use the SDK, which selects the proxy.

**Fix.** `create_node_client` and `create_http_client` share `create_proxy_selector`. Three clients stay apart on purpose, as documented: `PublicClient`, because a proxy would hide the address that it checks, the operator client and the archive.

**Cost.** For an `http://` endpoint that is not on loopback, reqwest sends the proxy a plain request, where the SDK sends `CONNECT`. A proxy that allows only `CONNECT` needs `NO_PROXY` or TLS endpoints.

**Test.** `clients/console_ignores_forward_proxy`.
