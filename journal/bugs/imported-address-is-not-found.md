# An imported address with capitals was not found

**Found by** a model acting as tester.

**Symptom.** `invite` and `person offboard` exited with status 4 for `Zoe.Ito@example.org`, as the CSV file spelled it.

**Cause.** The import converts addresses to lower case, and `resolve_person` compared bytes.

**Fix.** A reference with `@` that matches no name exactly is also tried in lower case.

**Cost.** None.

**Test.** `persons/imported_address_is_not_found`.
