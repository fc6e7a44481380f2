# A peer without ALPN skipped the version check

**Found by** a model that reviewed the use of rustls. No release omits ALPN, so it never showed in use.

**Cause.** rustls refuses another protocol name, but completes a handshake in which one side names none.

**Fix.** Dialer and acceptor both require the negotiated protocol `realmlog/2`. It has no cost.

**Test.** `tls::tests::peer_without_alpn_is_refused_in_both_directions` in `realmlog-transport`.
