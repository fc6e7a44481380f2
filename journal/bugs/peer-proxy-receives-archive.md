# The proxy for peers received the archive's requests

**Found by** a model acting as tester.

**How it showed.** With `ALL_PROXY`, the proxy saw bodies in plain text.

**Cause.** Without a proxy URL, object_store leaves reqwest's system proxy on.

**Fix.** Without `AWS_PROXY_URL` the client gets a proxy from which every host is excluded, since the library has no option to disable it.

**Test.** `archive/peer_proxy_receives_archive`.

**Cost.** A node that reached its store through `HTTPS_PROXY` needs `AWS_PROXY_URL`.
