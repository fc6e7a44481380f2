# `person rotate-key` with the root key needed a live credential

**Found by** a model acting as tester. [Keeping a rename](rotate-key-undoes-rename.md), 6015dcae, caused it.

**How it showed.** `person rotate-key ID --previous-bundle FILE --keep-old-keys --root-key FILE` failed with `grant_expired` if the context's credential had expired, as when the holder of the root key restores their own person. It had worked before.

**Cause.** The command lists the person's grants with that credential, to find a rename. This form had sent only a request that the root key signs.

**Fix.** It omits the listing. It revokes no live grant, so a renamed one keeps its name.

**Test.** `persons/rotate_key_needs_live_credential`.
