# A redaction in the wrong circle got a receipt and left the post readable

**Found by** the fault check, and reproduced by a model acting as a tester.

**How it showed.** The redaction followed an edit in the same wrong circle, or committed before its post.

**Cause.** The leader's check passed an unknown target, and any redaction that covered an edit.

**Fix.** The leader refuses whichever of the redaction and its target comes second. It judges by the ledger and by the proposals in flight. A stray edit permits the redaction only once the author's post is redacted.
Covering a post by its id alone was rejected: it would bypass the circle's roles and scopes, and change existing logs.

**Cost.** The leader keeps 160 bytes for each post or record write in flight, and takes its realm's read lock once. The checker accepts `invalid_request` for a post that such a redaction names.

**Test.** `deletion/wrong_circle_redaction_confirmed`.
