# Forged transfers could evict the confirmation of an honest one

**Found by** a model that read the code.

**How it showed.** Only by reading. An honest transfer with a retired key's acceptance would be refused.

**Cause.** All answers shared one table, which was cleared at 1,024. A request was scanned again for each question.

**Fix.** Each station's confirmations and refusals have tables of their own. A scan asks up to 256 questions, and a request with more is scanned again only after 250 ms.

**Test.** `forged_acceptances_evict_no_confirmation`.

**Cost.** None.
