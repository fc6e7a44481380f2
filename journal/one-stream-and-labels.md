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

Labels need one step per reader, so a person should also be able to share a name with a realm. The only action that the role `reader` may sign is `member.leave`.

| Option | Result |
|---|---|
| A new action that a reader may sign | Rejected. It changes verdicts, and released peers would refuse it |
| A record in the root circle | Rejected. A guest is a reader there |
| A record in each circle where the name appears | Built first, and removed. A person named themselves once per circle, a reader could not, and the record showed in listings |
| Readers' nodes ask each author's organization | Rejected. Each subscribed realm would poll up to 300 organizations, and a name would vanish with its organization |
| A signed name kept by the realm's station | Rejected. A reader's evidence is in no log, so it would need its own transfer and revocation check, and names would have to move with the realm |
| **The person's organization sends it to the realm's other organizations, which store it** | Chosen |

The connection authenticates the name. That is as strong as a signature by the person, because an organization can enrol any key for its own people.
Nothing is sent or stored until somebody shares a name. A build without the call answers "no response", and is asked again every 10 minutes.
With one organization on `747dab0` and two on this build, the two showed the name and the third kept working.

The first version kept one log per organization and loaded it whole to name an author. A dishonest organization could have filled its quota of 100,000 changes and made every rendering reload or
copy them on the node's loop. A read now searches one person's log in that realm, and the organization's log only counts and drives delivery.

The cost: names are not in exports, and reach other organizations about half a second after they are stored.
