# A reference selected another person, or nobody

**Found by** models acting as testers: `persons/email_resolves_to_other_person` and `persons/new_owner_does_not_exist`.

**How it showed.** In an organization named `acme.com`, `person offboard bob@acme.com` revoked `bob` instead of the person enrolled under that address. `--new-owner` with a partner's id but no `@ORGANIZATION` gave a realm's only ownership to a person who does not exist, and `invite` added one.

**Cause.** `resolve_person` tried the whole reference as a name only if its suffix was no organization, and took any 64 digits for a person of the own organization.

**Fix.** Both readings are tried, and two different persons are an error. Revoked persons are not listed, so `NAME@OWN_ORGANIZATION` is also an error while any live person's name ends in that suffix. `invite` and `member add` need a live grant for a bare id. `--new-owner` needs one for any person of the own organization, and must not be the leaver.

**Cost.** A reference by label also lists the own organization's persons.

**No fix.** Another organization's persons are private, so a mistyped `ID@ORGANIZATION` cannot be detected. Once the last person with an address in the domain is revoked, `bob@acme.com` means `bob` again.

**Test.** `user::exact_input::references_select_the_intended_person_or_fail`, and both cases.
