# Host names

## Problem

A node's connect timeout of 2.5 s included the lookup, and all of a host's addresses shared it. With a name server that answers after 7 s, or an IPv6 address that a firewall discards,
a restarted node was not ready after 45 s, so a rolling restart would have ended the majority. The TypeScript SDK failed too: it looked the host up for each socket, Node.js runs two lookups at a time
and cannot cancel one, and so each retry waited behind the previous ones.

## Options

| Option | Outcome |
|---|---|
| A longer timeout | Each dial, and so each failover, would still wait for the name server |
| hyper-util's `HttpConnector` | It races IPv6 against IPv4, but tries one family's addresses in turn, and has no cache |
| A resolver library with its own cache | It would bypass the system's name service switch |
| The system's resolver, one lookup at a time, and the previous addresses after 250 ms | Built, as `realmlog-net` and in the TypeScript SDK. The restart takes 1.3 s with either fault |

Previous addresses are safe, because TLS authenticates the node and not its address. A host that has moved costs failed attempts until one lookup ends.
The Python SDK passed both cases unchanged, since aiohttp shares lookups and races addresses.
