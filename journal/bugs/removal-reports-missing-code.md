# `enrolment remove` reported a code that never existed

- **Found by:** a tester, a model, that reviewed an earlier fix.
- **How it showed:** It printed "removed the code" for a person whom `grant issue` had enrolled.
- **Cause:** The roster has entries that only record an enrolment, and one message served both kinds.
- **Fix:** The message names the record for those.
- **Test:** `tests/cases/persons/removal_reports_missing_code.py`.
