# Peer identity, gateway discovery and dead peers

## Identity

X.509 would need a second encoding of the chain from organization id to station key, and validity dates that make connections depend on clocks. TLS instead uses raw public keys, and one greeting binds the TLS key to that chain. It costs one round trip, which the redirect to the gateway needs anyway. X.509 was not built.

## Finding a new gateway

Polling with a backoff capped at 2 s could double a failover. Instead a follower holds a dialer's request until its election ends, and a new gateway also dials out. `examples/measure_links.rs` in `realmlog-transport`, at an injected 40 ms round trip, four runs of six changes on a loaded machine:

| Case | From the leader change to a session |
|---|---|
| The new gateway dials (3 round trips) | 125 to 138 ms |
| Only the peer dials, and is redirected (6 round trips) | 249 to 283 ms |

## Dead peers

A heartbeat per second to 299 peers would cost about 2% of a core at 40 µs per send or receive. Here any received byte counts as an answer, a keepalive is sent only when data went one way for 1.5 s, and an idle link is pinged every 10 s (since raised to 30 s). One 500 ms timer serves all sessions. A gateway with 299 idle peers uses 0.19 to 0.21% of a core in the transport (three runs).

## What failed

The dialer never took a finished attempt out of its in-flight set, so it dialed each node once. All 16 transport tests and the demo passed. An injected block holds a handshake instead of failing it, and after a restart the other end dials, so no test needed a second attempt. The first run with a real cut between network namespaces (`packaging/test-hosts`) left a node disconnected for good. The `baseline` commit has this bug. Injected faults do not replace a run on a real network.

Test nodes first used ports from the ephemeral range. `dev down --keep-data` followed by `dev up` failed once on a busy machine; the output was not kept. The suspected cause is an outgoing connection taking the port meanwhile, so ports now come from below that range.
