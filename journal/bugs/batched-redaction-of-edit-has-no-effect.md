# A redaction that named an undecided edit committed without effect

**Found by** a model acting as tester: `deletion/batched_redaction_of_edit_has_no_effect`.

**How it showed.** One request held an edit and a redaction of the edit's event id. Both got receipts, and the body stayed available.

**Cause.** The leader knew only the posts and record writes of undecided proposals, so it took any other event for a post that had yet to arrive.

**Fix.** It registers every event, and refuses a redaction that names one of another kind. In the opposite order it refuses the edit, as it does a post.

**Cost.** One list item for each other event of a proposal, and one index lookup for an edit in a realm with a recent redaction of an unknown event.

**Test.** The case, which has both orders.
