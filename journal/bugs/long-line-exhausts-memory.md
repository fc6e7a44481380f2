# `post --lines` read a line of any length

**Found by** a tester, on 6391ee76.

**Symptom.** Input without a line feed made the command abort for lack of memory.

**Cause.** The read had no bound.

**Fix.** It ends just above the size of a body, with `body_too_large`.

**Test.** `clients/long_line_exhausts_memory`.
