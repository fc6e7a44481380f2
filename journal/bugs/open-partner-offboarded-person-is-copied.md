# Open: a successor has a partner's offboarded person as a member

**Found by** a model that read `realm continue`. The test is `successors/partner_offboarded_person_is_copied`, expected to fail.

**How it shows.** Gamma offboards a person while the realm's station is gone. Beta's owner continues the realm, and the person is a member of the successor. They have no key, and get none. Gamma's servers keep receiving the bodies of their circles, and a higher role of theirs makes a copier need `--ignore-roles`.

**Cause.** Only the person's organization knows of an offboarding. Its revocation log names grants, and a rotation of the person's key revokes those too, so the copier's node cannot infer it.

**Left to try.** A peer request that tells a realm's member which of that realm's persons are offboarded. It discloses a new fact to partners, needs a rule for silent and older organizations, and still misses an offboarding just after the answer. It was not built.
Until then gamma repeats `person offboard` with the person's id, as after any invitation of an offboarded person.

A second model looked for a fix without that request, by reading. Gamma's node knows of the offboarding and sees the new membership, but a `member.leave` needs a key of the person, which only their administrator or the root key can issue. Gamma's other members may lack the role for a `member.remove`.
