# An offboarding or invitation selected another person, or none

**Found by** models that tested SCIM names and the documented limits.

| Case | Cause | Fix |
|---|---|---|
| `persons/scim_name_with_capitals_not_found` | Stored addresses were assumed to be in lower case | Both sides are folded |
| `offboarding/scim_passed_address_selects_nobody` | The former holder keeps the address on a grant, and was the only match in that letter case, or after the new holder's revocation | Both holders match, which is ambiguous. For an administrator so is a revoked address that is one of a person's several names |
| `offboarding/repeated_offboarding_revokes_other_person` | With no live address in the domain, `bob@acme.com` meant `bob` of the organization `acme.com` | An administrator's client asks the station whether the address has ever been a name |
| `offboarding/killed_offboarding_leaves_offboarded_owner` | Only the run that had added the new owner removed them again | Each run removes the owners without a key whom an offboarding key of that person has added. Other owners without a key may return, so they stay |

Only administrators can ask for former addresses, so another person's `invite` still resolves among live names alone.

**Cost.** One more request when an administrator names a person with `@` and the own organization's name.
