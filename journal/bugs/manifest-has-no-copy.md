# One damaged manifest undid a closed realm's redaction

**Found by** a tester (a model).

**How it showed.** After one flipped bit in a manifest, a recovery from an older backup served a redacted message again.

**Cause.** A closed realm's redaction is in no commit, so one manifest held its only archived copy. The same was true of grants, and could be of generations and evidence.

**Fix.** Each manifest is stored twice. Reads fall back to the copy, the verification of a volume restores the manifest from it, and `archive verify` writes missing copies.
If both are lost, `station recover` stops, and with `--skip-archive` says that such redactions must be repeated.

**Tests.** `recovery_archive/salvage_forgets_closed_redaction`, and `manifest_and_its_copy_replace_each_other`.

**Cost.** One more object, write and read per volume. Version 0.2.0 ignores it.
