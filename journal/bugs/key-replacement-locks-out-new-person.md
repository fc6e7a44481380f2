# `replace-key` locked out whoever first signed in after the theft

**Found by** a model acting as tester.

**How it showed.** Their next sign-in was refused as offboarded.

**Cause.** Their account is discarded, and the revocation of a person's last key also revokes the address that is their name.

**Fix.** The command records such addresses in the new state realm, revokes the grants, and then lifts each address's revocation as `enrolment remove` does. The record lets a repetition finish. Renaming the person first failed, because the station keeps a person's first name.

**Test.** `persons/key_replacement_locks_out_new_person`.

**Cost.** Three commits per discarded person. If an administrator offboards one between an interruption and the repetition, that address is lifted too; the person stays revoked. They return as a new person, because the thief may have created the account.
