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

## Commands that share a home directory

The remembered versions were per credential, so a late worker used the version of its successor's claim and overwrote that result. Two scripts that each read and wrote a counter lost updates in the same way.

| Option | Verdict |
|---|---|
| Identify a worker by its parent process | Rejected. A pipeline inside `$(...)` has another parent, and threads of one program have the same. |
| Forget an unfinished read or claim after some time | Rejected. A paused worker would then get a wrong result. |
| Always demand `--expect` | Safe, but breaks the plain `claim`, `put` of a single worker. |
| Count unfinished reads and claims, refuse once an outdated one may exist, and offer `--worker` | Chosen. A test runs every interleaving of 12 steps of three workers. |

The cost: without a name, `get`, `get`, `put`, `get`, `put` is refused, because two workers produce the same commands.

An independent run showed that this cost was too high: that is the ordinary sequence at a terminal, and the refusal was permanent. It also lost an update, because a `put --expect` used up another worker's read. Rejecting the parent process was a wrong guess: its two faults can be handled.

Each observation now updates an entry for every ancestor process, and a write uses the nearest that has one, which covers `$(...)` and pipelines. A shell's direct commands are one worker's. All other entries keep the counting rule, which covers threads, and commands with `--expect` no longer count. A shell can `exec` its last command, which would then look like a direct command of the outer shell, so recent callers are recorded. Handing an ended process's versions to its parent was rejected: a script would then write with the version of a finished background worker. Outdated claims no longer block a new claim, or two abandoned claims would block every later worker under one terminal.

With an entry per ancestor, a listing of 100,000 records took 1.8 s and left 112 MB of JSON, so the files are Borsh.

What remains: under one program that is not a shell, `get`, `put`, `get`, `put` is accepted, although the first `put` could be a second thread's that never read. Refusing it would refuse every sequential program.

## What the server can enforce of an invitation

No event opens more than the circle that it names: `member.add` in a nested circle is refused with `not_parent_member`, on every server. The leak came from the 0.1 command, which sent a separate `member.add` for each ancestor first. That request has the same bytes as a deliberate `member add`, and comes before anything that names the nested circle. Refusing it would need a mark of consent that only new clients send, and would break every earlier program that adds a reader. Refusing a batch with both additions would catch no released client. So the content check stays in `invite`.

## A frozen node behind one endpoint

The health check compared endpoints, so it did nothing with one. Six probes of that endpoint now compete with each other. They cannot tell whether the slow request is on the frozen node, so each repetition waits longer before it is checked. Sending a second copy of every slow request was rejected: it doubles the load of an overloaded node.

## Console links and offboarded holds

Letting a token outlive its grant while the agent is renewed would give a leaked old key 24 hours of reading. The command therefore hands new tokens to the page, through the node.

A rule that voids the holds of former members needs a new rules version, which 0.1 members cannot follow. Offboarding instead writes each held value back in the holder's name. Its temporary key can now read, which the enrolling administrator could always arrange with `person rotate-key`.
