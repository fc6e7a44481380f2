# Revoking and renewing agents

## The problem

`Revoke` named one grant, and a renewal is a new grant with the same agent id. An administrator revoked a worker, its
`grant renew --repeat` issued the next grant, and the worker committed again within seconds. Revoking a renewed agent by
id also left its previous key live. Both were reproduced with the documented commands.

## Options

| Option | Result |
|---|---|
| The renewer checks its old grant first | Racy, and every client must do it, old ones too. |
| A `Renew` action that names its predecessor | Old clients still send `Grant`. A renewal with a lost response leaves a grant that nobody names. |
| A set of revoked agents in the control state | Changes the snapshot format, grows without bound in memory, and is lost in a restore, because peers hold only the revocation log. |
| **The agent id as an entry of the revocation log** | Chosen. |

Agent ids and grant ids are hashes in different domains, so the entry can match no grant, and peers of any version store
it unchanged. It gets the log's spill to disk, its push to peers and its recovery with no new code. The cost is one more
entry per revoked agent and one lookup per new agent grant; events pay nothing. The live grants are appended as well,
because another station's V5 tests only grant ids.

The first plan was a new action for the agent and an unchanged `Revoke`. That leaves an old client's revocation open to
any renewer, so `Revoke` took the safe meaning and `RevokeOnly` is the new action. Old Raft entries must replay to the
same digests, so the meaning is selected by the Raft command and not by the event.

An older replica cannot decode that command, so the leader writes it only once all replicas support it. Before then,
refusing the revocation would leave the key live and plain success would be false. It ends the one grant and answers with
a retryable error. The node that answers the client decides this from its own state, because the leader may be the old
build. My first version also added a field to the receipt that siblings exchange, which would have broken the same upgrade.

I assumed that the target is live. It often is not: a coordinator keeps the id from `delegate_agent`, and that grant
expired many renewals ago. The leader therefore finds the agent in the grant's stored bundle and puts its lineage in the
command. It must not take the lineage from a `Grant` in the same request, which is unverified at that point and could
name a victim's agent id below the sender's own grant.

Permission is by identity, not by grant: after a renewal the parent's current grant is no ancestor of the child's old one.

## Persons

A person gets no such entry. `person rotate-key` issues the new key and then revokes the old one, and must be able to
restore an offboarded person; the station cannot tell that from a renewal. Unattended renewal is limited to agents
instead, and a single `grant renew` refuses a revoked person's file.

## Lifetime

A grant holds only its expiry. Deriving the lifetime from the bundle's commit time adds the difference between the
client's and the station's clock at every renewal, so it drifts. The credential file records `lifetime_ms`, and the
derived value, in whole seconds, serves only files without it.

## Suspend and sub-agents

Timers stop during a suspend, so renewers poll the wall clock, at most once a second for a grant with over 8 s left.
A sub-agent is due when its issuer's grant differs from its `parent`. Renewing at half of the chain's remaining time was
the first idea; it renews ever faster as the parent's expiry nears, and gains nothing until the parent is renewed.

After a resume the worker and its renewer wake together, and the worker can be first. A request that fails with
`grant_expired` waits for the renewal for 10 s, once per credential. It waits only if the credential was valid when it
was loaded or an in-process renewer runs, so a one-shot command with an expired file still fails at once.

A console link cannot be renewed: the browser has no key, and accepting a token of an expired grant would make every old
key valid for as long as the agent lives. The command prints the link's real expiry.

## Invitations

The station already refuses a member of a nested circle who is not in its parent; only `invite` added the parents
silently. Forbidding that altogether would break the common case of an empty root circle, so it fails only where there is
content. A dry run of `member.add` in the child tells whether the person is in the parent, which needs neither a member
list nor any right in the parent. The listed circles are always submitted, since a mirror's "already a member" can be stale.
