# The signed format, and the holes closed in the validity rules

## Problem

The design fixes what is valid but not the bytes. The layout decides how much a verifier hashes per
event, how many code paths move evidence, and whether a verdict can depend on anything local.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Kinds of evidence | A fetch, push and store path for each of bundles, certificates, rotations and revocation logs; or one content-addressed enum | One enum. A revocation entry's id is the log's chain hash, so "closure of these ids" is the only operation that storage, Raft and federation need. Cost: 105 bytes per revocation on the wire instead of 32. |
| Signed message | The encoded object; or its 32-byte hash | The hash. It is needed as the id anyway, and R, A and the hash fit one SHA-512 block, which the 8-lane verifier exploits. |
| `entries_hash` | Hash of the concatenated entries; or a Merkle root | Merkle root, with the index in the leaf. A receipt in a 4,096-entry commit is 12 hashes instead of 4,096. A commit of one entry has no inner node. |
| Entry hash | Over the whole entry; or over the event id and an attestation hash | Two levels. One more hash of 70 bytes per event, and a receipt omits the signature and admission (about 400 bytes). |
| Record version | A counter per key, which needs tombstones; or the position of the write | The position. It is never reused, and it locates the body without an index. |
| Atomic commits | Copy-on-write state; or an undo log | Undo log. Most entries write nothing, and rollback happens only when a station lies. |
| Forked revocation logs | A set per chain hash (quadratic memory); a set per branch (an adversary nests branches); or one tree with skew-binary jump pointers | The tree. A prefix test is logarithmic, and an unrevoked grant costs one hash lookup. |

The first draft had root rotations and station certificates as control actions. That needed a second
root signature on a wrapper, and a second code path for the first certificate, which exists before
any event. Key changes now commit as one root-signed `StationIdentity`.

## Holes closed with a stricter rule

Each has a test in `crates/realmlog-core/tests/rules`.

1. **A stolen retired root key could outrank the real one.** The holder of the generation g key can
   sign a second rotation into g that commits to a key of their own, and rotate on to any generation.
   V4 now requires a higher epoch's root to descend from the frontier's root.
2. **A genesis could name anyone as owner**, which would make another organization mirror a realm in
   its person's name without any event of that person. The owner must be the signer.
3. **A grant limited to one realm or circle could create realms**, since a genesis names neither.
   `realm.create` now needs `Any` realms and circles on every link.
4. **An admin's agents overrode each other's holds by accident**, because an agent has its person's
   role. Overriding now needs an explicit `override_hold`, and a holder is always the signing actor.
5. **An admin could make or remove an owner.** The required role is at least the role given or taken.
6. **Entries after `realm.upgrade` in one commit** would be judged by rules that an older peer cannot
   know, halfway through an atomic commit. An upgrade is now the last entry, like a transfer.
7. **A transfer acceptance could be replayed** after the realm moved away and back. It covers the tenure.

## Known costs

- The revocation index is in memory, at about 100 bytes per entry.
- An organization that revokes one grant on k forks makes V5 cost k prefix tests for that grant's events.

## Do the tests notice a removed rule?

Each of the 85 `require!` checks in the protocol and core crates was disabled in turn, through a
temporary environment test in the macro. The first suite missed 15, mostly limits and key handling.
Tests now cover all but one: the limit of 4,194,304 records, which needs over 1 GiB to reach.
