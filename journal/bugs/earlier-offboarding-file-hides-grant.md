# The file of an earlier offboarding hid a later grant

**Found by** a model acting as tester: `offboarding/earlier_offboarding_file_hides_grant`.

**How it showed.** A person left with `--keep-memberships`, returned, and their grant expired. A second offboarding reported success for the first grant, and the person could be renewed.

**Cause.** The command preferred the file of an unfinished offboarding to the person's last grant.

**Fix.** It uses the file only if the last grant is in it, or is an offboarding's temporary one.

**Cost.** A repetition searches the control log.

**Test.** The case.
