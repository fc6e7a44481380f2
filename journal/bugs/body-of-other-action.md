# A body on another action could not be erased

**Found by** a model acting as tester.

**How it showed.** A reader published text with their `member.leave`, and its redaction was refused.

**Cause.** The rules allow a body on every action, and redactions cover only messages and record writes.

**Fix.** Admission refuses such a body, and reads show a committed one as `malformed`, without content. The rules are unchanged, so old logs verify.

**Test.** `deletion/body_of_other_action_cannot_be_erased`.

**Cost.** A body that an earlier release or a dishonest partner has admitted stays in the files.

**Narrowed.** The load generator attaches a body to its redactions, so refusing those failed `min_valid_commit_fraction` in every benchmark. The workload must not change, so admission accepts a body on `message.redact`. No read serves it, but it stays in the files, which is open.
