# Safe defaults in the clients

Five faults of 0.1 had one cause: each client chose its own behaviour, and the convenient one. An invitation captured a realm name, a late worker overwrote another's result, forked Python processes read each other's responses, an SDK committed names that no client could open, and the Rust SDK failed behind default nginx. `sdk/behaviour` now runs one set of cases against all three SDKs.

## Which realms a name resolves to

| Option | Verdict |
|---|---|
| A list of accepted realms in the client's home directory | Rejected. Each machine, agent and SDK would need it, and 0.1 clients stay exposed. |
| An acceptance event in the realm | Rejected. It needs a new rules version, and the inviter's station would order it. |
| A write-once annotation in the person's own Raft state | Chosen. The server filters `reference`, which also protects 0.1 clients. No new Raft command is needed. |

Memberships from before the upgrade must keep resolving. My first idea, comparing the membership's commit time with the upgrade time, fails because the inviter's station chooses commit times. Copying every membership costs a million annotations in a large organization. Storing each realm's head number once costs one per realm, and a station cannot change an applied commit. The record waits for the node to catch up, so an invitation in those seconds counts as earlier; that inviter could as well have invited before the upgrade.

Id prefixes were a second way in. The server matched prefixes of any length and the client then matched the name, so a realm named `db` whose id starts with `db` (256 attempts) would have passed the filter. Prefixes now need 8 digits, and an accepted name outranks a pending realm's prefix, since 2^32 hashes for a name such as `20270108` are feasible.

## Writes after a claim or read

The station cannot enforce this: it lets a holder write, and a stricter rule would change verdicts. So clients remember versions. Three simpler rules failed on paper:

- Letting any read refresh the version: a worker that lists the circle between its claim and its put overwrites again. A claim therefore outranks reads until it has failed once.
- Remembering every write: two writers that never read, such as heartbeats, would start to conflict.
- Letting a claim expect the version last read: an abandoned claim changes the version, and `until realmlog record claim` would never end. A claim compares the value, and reports a change once.

## Proxies

An echoed request id does not show that a connection is direct, because HAProxy forwards it while serializing the requests. An `Upgrade` does: nginx declines it and HAProxy becomes a tunnel. A test's mock proxy showed a third behaviour, passing on status 101 and closing, so one empty request confirms the upgrade. The node closes an upgraded connection at any other route, which would otherwise escape the proxy's access rules.

HAProxy holds each piece of a chunked response for 200 ms: 150 subscriptions opened in turn took 32 s. Answering streams as HTTP/1.0, which is not chunked, cut that to 1 s, but changed the status line for every direct client. I reverted it; the manual names `option http-no-delay`.

## Fork

Giving a child its own sockets is not enough. It also inherits queued writes, which it would sign a second time, and an event loop that reads the parent's sockets. So the child gets an error, and an at-fork hook points the inherited descriptors at an unconnected socket.
