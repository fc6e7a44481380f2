# A body on another action could not be erased

**Found by** a model acting as tester.

**How it showed.** A reader published text with their `member.leave`, and its redaction was refused.

**Cause.** The rules allow a body on every action, and redactions cover only messages and record writes.

**Fix.** Admission refuses such a body, and reads show a committed one as `malformed`, without content. The rules are unchanged, so old logs verify.

**Test.** `deletion/body_of_other_action_cannot_be_erased`.

**Cost.** A body that an earlier release or a dishonest partner has admitted stays in the files.

**Narrowed.** The load generator attaches a body to its redactions, so refusing those failed `min_valid_commit_fraction` in every benchmark. The workload must not change, so admission accepts a body on `message.redact`. No read serves it.

**A redaction covers its own body.** That body stayed in the files (`deletion/body_of_redaction_stays_in_files`). The ledger now queues it for erasure when it stores the commit, as it does for an edit of a redacted message, and `is_redacted` holds for it, so no mirror, archive or transfer asks for it.
Not storing it was rejected: the copy stream would tell a released sibling that the event has no body, and its subscribers would wait for one that no repair fetches. `deletion/member_erases_body_of_redaction` covers a member, and one of 6391ee76, which marks the body as gone.
It costs one lookup and one erasure per redaction that has a body, which only the load generator sends. The benchmarks were not repeated.

**Open.** A body that an earlier release has stored for a redaction or a departure stays in the files. Erasing it needs one scan of every realm's log after the upgrade, or redactions that can name any event with a body. `upgrade/released_body_of_departure_stays_in_files` shows it.
