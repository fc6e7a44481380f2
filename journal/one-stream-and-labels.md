# One stream for all realms, and labels

## One stream

An agent in 300 realms needed 300 streams, and had to poll to learn of a new realm.

| Position | Result |
|---|---|
| One sequence number per node | Rejected. Nodes apply realms in different orders, so it would not resume elsewhere |
| Stored on the server per reader | Rejected. Every delivered event would become a write |
| **A cursor per realm, kept by the client** | Chosen. It is about 100 bytes per realm, so the request is a POST |

The stream runs the existing subscriber once per realm, so it inherits the rules for revocation, bodies and lost history instead of repeating them.

Merging the finished streams would have been shorter, and is wrong. A paused client stops polling while one of its streams waits for a catch-up permit,
and that stream then holds one of the node's two permits for as long as the client likes. A task per realm avoids that, but renders a chunk per realm for a client that does not read.
The subscriber is therefore split into a wait that holds nothing and a read that runs only when the connection has room.

Pending invitations are left out, since anybody can create one and an agent would read whatever it holds.

## Labels

People of other organizations appeared as `db1bbeb0e584@alpha`.

| Option | Result |
|---|---|
| A self-declared name in a record of the realm | Rejected. An invited person is only a reader in the root circle and cannot write it, and anybody can declare any name |
| Labels in a file of the client | Rejected. The console, MCP and a second machine would not have them |
| **Labels stored by the reader's organization, and put into `person_name`** | Chosen. Every client shows them without a change, released ones too |

The cost is that a subscriber with labels cannot share rendered events with other subscribers of the realm. This was not measured.

## Display names

Labels need one step per reader, so a person should also be able to declare a name.

| Option | Result |
|---|---|
| A record in the root circle, valid in the whole realm | Rejected. A guest cannot write there, and an agent whose scope omits the root circle must not see it, so renderings could not be shared |
| A new action that a reader may sign | Rejected. It changes verdicts, and released peers would refuse it |
| **A record in the circle where the name appears** | Chosen. The read's own access check covers it, and it is the same for every reader |

The costs: a person names themselves once per circle, a mere reader cannot, and the record shows in listings.
A rendered chunk takes the realm's lock once, and hashes one key per distinct author only if one of its circles has records.

A name that is newer than the commit at which access was judged is left out, because the reader may have been removed in between.
A shared rendering has no single such commit, so a stream uses each event's own.

In one profile of a scaled-down consortium workload with 50 subscriptions per organization, the lookup took 227 of 48,753 server samples (0.5%). Without subscriptions it took none.
