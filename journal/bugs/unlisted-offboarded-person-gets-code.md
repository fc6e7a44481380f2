# An import gave a code to an offboarded person who had no roster entry

- **Found by:** a tester, a model, that reviewed an earlier fix.
- **How it showed:** After `grant issue` for an address, an import and an offboarding, a second import gave a new code, and a bulk approval enrolled the person again.
- **Cause:** `Roster::record_persons` updated only existing entries, and an import creates none for an enrolled address.
- **Fix:** `record_persons` adds an entry whose code is never offered for each address that it sees, and an offboarding creates a missing roster. `enrolment list` omits such entries; `enrolment remove` deletes them.
- **Cost:** One roster entry for each person whose name is an address. The file format is unchanged.
- **Test:** `tests/cases/offboarding/unlisted_offboarded_person_gets_code.py`.
