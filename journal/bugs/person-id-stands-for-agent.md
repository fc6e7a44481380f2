# `RevokePerson` took the id of an agent, a grant or another person

**Found by** a tester, on 6391ee76.

**Symptom.** After an administrator had named an agent's id as the person, `grant revoke --wait` of that agent succeeded and the agent stayed live. With an administrator's grant id, the event revoked that administrator.

**Cause.** The revocation log holds bare ids, and `RevokePerson` appended any 32 bytes. An id in the log then counted as proof that its subject's revocation had taken effect.

**Fix.** `RevokePerson` is refused if its revocation id belongs to a live grant, a live agent or another person with a grant. A revocation is a repetition only if its subject has no live key, and a person with a live key is not reported as revoked. A log that already has such an entry keeps its digests, and the next revocation ends the agent or person.

The state machine applies both rules from its version 7, so older Raft entries replay as before. A leader of this version applies the refusal at once.

**Rejected.** Separate hash domains in the log would change what peers, archives and backups hold, and still need the second rule for old entries. The verifier and the vectors are unchanged, because no encoding is, and the verifier does not judge control events.

**Tests.** `persons/confirmed_revocation_leaves_agent_live`, `persons/administrator_id_as_person`, `a_person_id_stands_for_no_grant_agent_or_other_person`, `a_revocation_is_no_repetition_while_its_subject_has_a_key`.
