# Damaged literals that other records refer to

## The problem

A record stores a repeated 32-byte value as the distance to its first copy, in whichever realm that is. `damage/damaged_commit_costs_other_realm` flips one bit of an evidence id in a commit that its
station can supply, and the only copy of another realm became unreadable. The shared values are ids (evidence, organization, circle), state digests, and the signature and Merkle nodes of a batch.

## Options

The byte counts are estimates from the format. Only the last option was built.

| Option | Cost for an ordinary event | Why not, or what it does |
|---|---|---|
| Refer only within a realm | Up to 450 bytes where a batch spans realms | Also does nothing for stored data |
| A second copy of each shared literal | 20 to 40 bytes, and another file | Does nothing for stored data |
| Parity over the record log | About 5 bytes, and an XOR of each byte | Covers neither the records after the checkpoint nor a missing segment |
| Search with the record's reference checksum | None | It has 32 bits. Several unknown ids multiply the candidates until a false one matches, and an import verifies no signature |
| **Search with the signatures** | None when writing. One atomic load for each reference that is read | Chosen. A signature covers every value that can be referred to, so each event, admission and certificate is solved alone, and no false value passes |

The candidates are the ids of the evidence that the scan has passed, the values of another node's copy of the damaged commit, and each change of one byte (8,160 signature checks at most for one value).
A restored value is kept in memory, and in the file `literals` of a damaged mirror. The damaged record itself stays unreadable, and is fetched again.

## Wrong guess

With the literals restored, 4 of 63 flipped bits still needed two commits from a peer. They were in a realm's commit 0, which holds its id: the realm was recognized only once the new mirror had its first
readable commit. It is now also recognized by that commit's predecessor.

## What remains

- More than one damaged byte in the signature or path of a batch needs a copy of the damaged commit. For a commit certificate no copy helps, since a station signs a fetched page anew; the commits of that batch are fetched again.
- If the evidence is damaged too, its key is unknown, and the commits that name it wait for a peer.
