# Open: `person rotate-key --root-key` selects a former name in a person's context

**Found by** a model acting as tester. No fix caused it. [The fix for administrators](rotate-key-selects-former-name.md) does not cover it.

**Symptom.** With the root key and the context of a person who is no administrator, a renamed SCIM user keeps an arbitrary one of their names, and the command reports success.

**Cause.** `/v1/persons/{person}/last-grant` needs an administrator. `find_latest_name` ignores its `forbidden`, and the command copies an arbitrary grant.

**Workaround.** Use an administrator's context.

**Test.** `persons/rotate_key_without_administrator_selects_former_name`.
