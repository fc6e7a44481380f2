# A lagging mirror made a worker forget its claim

**Found by** a model acting as tester.

**How it showed.** During a catch-up, `record claim --extend` gave a false `version_conflict`, and afterwards said that the worker had no claim.

**Cause.** A new process has no `min_commit`. It read an older version and took the difference for another's write.

**Fix.** If the node's version precedes the remembered or expected one, the claim waits for the station's head and reads again. A `min_commit` would instead wait in vain for a mistyped `--expect`.

**Cost.** One call to the station in that case. A node of release 0.2.0 then gives `upgrade_required` in another station's realm.

**Test.** `records/lagging_mirror_voids_claim`.
