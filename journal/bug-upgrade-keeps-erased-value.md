# A value that was erased before a node's upgrade stays readable (open)

**Found by** a model, from a caveat in the changelog (`operator/upgrade_keeps_erased_record_value`).

**How it shows.** A member runs 0.1 during `record erase`, makes a checkpoint and is upgraded. It keeps the value on disk and serves it as `available`.

**Cause.** Version 0.1 does not erase record values, and the upgraded node does not apply checkpointed redactions again. No fix has been tried.
