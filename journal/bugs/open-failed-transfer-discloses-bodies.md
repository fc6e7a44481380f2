# A failed transfer has disclosed private bodies (open)

**Found by** a model that audited the documented limits: `privacy/failed_transfer_discloses_private_body`.

**Cause.** The next station gets every body in the clear before the transfer commits, and the transfer can still fail.

**It has a fix,** so it is no limit. Two things must hold: the next station can read nothing unless the transfer commits, and it needs nothing but that commit to read everything. A sealed copy gives both.

1. The station encrypts each body of a circle in which the next station has no member, under a random key of this copy, with the cursor as the nonce.
2. The request for the confirmation carries that key, encrypted under a hash of the owner's signature of the pending transfer event. The next station replicates it before it confirms.
3. The commit reveals that signature to every member, so any of them can supply it. The log's format does not change. An event that is signed again needs only step 2 again.

An owner whose own organization is the next station knows the signature, and so does a node that forwards the event. A secret of the station in the commit would close that gap, at the price of a new commit format.
The next station cannot check a sealed body against its digest. That gives a dishonest station nothing new, since it can already answer that a body is lost.

**Why it was not built.** The governed ledger stores only bodies that match their digest, so sealed ones need a replicated store of their own. That store needs the disk budget, snapshots, backups, the deletion of failed copies,
and erasure for redactions during the copy. A realm beyond the budget passes through the archive, whose volumes would have to be rewritten after the commit. The takeover must then decrypt and import the bodies. Until it has, the realm
either stays closed for a time that grows with its private data, or opens with a ledger that is incomplete, which [three things rely on](transfer-stalls-without-former-station.md) not happening. A mistake in any of these loses
the last copy of a body, which is worse than a disclosure to the station that an owner has chosen. It also needs a rule for 6391ee76, which asks for bodies in the clear.

**Rejected.** Copying private bodies after the commit brings back the stopped realm. Committing the entitlement as an event of its own only renames the disclosure.
