# An admin's removal of a member was denied across a transfer

**Found by** a model acting as tester, under random load.

**Symptom.** A Python client's `member.remove` that an admin sent during a transfer's pause failed with `role_newer_than_basis`. 3790743 committed it.

**Cause.** Since the fix of `permanent-refusal-commits-later.md`, the new station refuses that basis and expects a new signature. After an `unknown`, Python and TypeScript signed none, although this refusal covers every copy. Rust did.

**Fix.** All three SDKs sign again after `role_newer_than_basis`.

**Test.** `transfer/transfer_denies_admin_removal`, and "outdated basis after unknown" in both SDKs. One row of their older tests demanded no replacement for this code. It now uses `insufficient_role`, another permanent refusal of rule V8.
