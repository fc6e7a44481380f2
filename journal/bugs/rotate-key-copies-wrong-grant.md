# `person rotate-key` copied an arbitrary grant

**Found by** models acting as testers: `persons/rotate_key_restores_old_expiry` and `offboarding/interrupted_offboarding_limits_rotated_key`.

**How it showed.** The new key got the expiry from before a renewal, or the scope and one-hour expiry of the temporary grant that an interrupted offboarding had left.

**Cause.** The command copied the live grant with the lowest id.

**Fix.** It copies the grant that lasts longest, and ignores a temporary grant, which it recognizes by its scope and expiry, also from earlier releases. With only such a grant it asks for `--previous-bundle`. Live grants with different scopes are an error.

**Test.** `user::exact_input::rotated_key_has_the_terms_of_the_longest_own_grant`, and both cases.
