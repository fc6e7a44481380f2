# Outbound-only members and HTTP proxies

## Problem

Two gateways had a link only once one of them knew of a shared realm. An invited member does not, so only the host dialed, and a member behind a firewall never got its invitation.
Its `doctor` only dialed out, and so reported nothing. Bulk links had the same fault: nobody could open one to that member. No program read `HTTPS_PROXY`.
Found by a model acting as a user: `peers/outbound_only_member_misses_invitation`, `clients/forward_proxy_ignored`.

## Options

The figures are computed for 300 organizations of 3 nodes, not measured.

| Option | Cost | Decision |
|---|---|---|
| Every gateway links to every other | 44,850 sessions, also without any firewall | No |
| Wait for directory gossip to reach the host | One contact in 15 s: 75 minutes on average | No |
| A setting, or a flag in the address record | The operator must know beforehand, and 0.3.0 cannot decode the record | No |
| Relay through a third member | It sees or can drop the traffic, and pays for it | No. Two outbound-only members therefore cannot share a realm |
| The member keeps bulk sessions with all nodes | 2,691 sessions for each such member | No |
| The member detects it, links to every gateway, and dials bulk sessions on request | 299 idle sessions for each such member | Chosen |

A gateway asks for a probe only if no other organization has connected to it for max(20 s, 1 s per organization). Gossip reaches it every 45 s on average, so at 300 organizations
it skips all but e^-6.7 = 0.1% of the checks. A peer's answer never proves reachability: only a connection that this node has accepted does. A false "unreachable" costs idle links until the next inbound connection.

The first design sent a callback request after any failed bulk dial. That would have delayed each failure of an ordinary dead node by a round trip through two gateways, so members announce that they are outbound-only.

## Proxies

Libraries match `NO_PROXY`: hyper-util, `urllib` and `proxy-from-env`. They disagree, so each SDK adds what its library lacks: ports and `*.` in Rust, networks in Python, networks and subdomains in TypeScript.
undici's `EnvHttpProxyAgent` prints an experimental warning, and aiohttp's `trust_env` also reads `.netrc` and puts the password in exceptions, so neither is used.
The first version also sent siblings through the proxy unless `NO_PROXY` listed them. An upgrade would then have stopped a station whose environment already named a proxy, so siblings are always dialed directly.
A password with a raw `/` parses as a port, which an error would show. Such a URL is refused without being quoted.
