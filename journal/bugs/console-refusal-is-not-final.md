# The console said "Not saved" for a write that then committed

**Found by** a model reading the code.

**How it showed.** The request that created a record was delayed, and its repetition got `version_conflict` because the record existed. After the record's deletion the first copy committed.

**Cause.** The console had a rule of its own, which took every `version_conflict` for permanent. That holds only for an exact version. It also repeated an event without end after the permanent refusals. And the access server sent an unanswered event to the next node, so that the page took the refusal of the second copy for that of the only one.

**Fix.** It uses the SDK's table of permanent refusals, and takes no error of a whole request for a verdict. The access server sends an event to another node only if it could not connect to the first.

**Tests.** "a write is not reported as refused while its first copy can commit" and "the access server hides no lost copy of a write from the page" in `tests/access/console.js`.

**Cost.** After a lost request, the form repeats such a creation until it commits or the user stops waiting.

**Later.** A browser can send a POST again without telling the page. [Fences](browser-repeats-console-write.md) cover that, and end the repetition.
