# A renewal signed what an edited credential file said

**Found by** models acting as testers: `persons/renewal_trusts_edited_scope`, `persons/typescript_renewal_trusts_edited_scope` and `writes/previous_bundle_changes_identity`.

**How it showed.** An agent edited the scope in its own file. Its issuer's `grant renew`, or an SDK's renewal, signed that scope. With `person rotate-key --previous-bundle --root-key`, an edited `identity_nonce` gave a key with a colleague's identity. Reading the code showed a third way: `lifetime_ms` in the file chose the new grant's lifetime.

**Cause.** The clients copied the terms from the file and verified nothing.

**Fix.** Each client verifies the grant's state proof, which the bundle already holds, under a station certificate of the grant's organization. The proof covers every field of the grant and its commit time. It also works for a grant that has expired or that a restore has lost. A signature check alone would not do: the file also supplies the parent's key, and a revoked key can still sign.

The clients record the lifetime in the new grant's `nonce`, and `lifetime_ms` can only shorten it. Limiting it to the time from commit to expiry was rejected, because an issuer's slow clock would shorten each renewal further, and any tolerance would let an agent gain that much at each renewal.

**Cost.** A few signature checks per renewal. Rust's `renew_grant` takes a `Credential`. A grant from an earlier client is renewed for at most the time from its commit to its expiry.

**No fix at the station.** A renewal is a grant that the rightful issuer has signed. The station could refuse a wider scope for a known agent id, but the file's editor also changes `identity_nonce`, as the tester did, and the request is then exactly that for a new agent. Issuers must therefore upgrade their clients. The check also trusts every station key that the organization's root has certified, so it does not stop the thief of such a key.

**Tests.** `sdk/behaviour/cases/credential_files.toml` for the three SDKs and the command line, and the three cases above. `persons/renewal_after_root_rotation` checks that valid bundles pass after key rotations.
