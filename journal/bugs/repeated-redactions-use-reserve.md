# Repeated redactions used up a full station's room for erasures

- **Found by** a model, by reading.
- **Cause.** A message can be redacted any number of times, and each redaction appends a commit.
- **Fix.** While the station refuses content, it refuses a new redaction of a redacted event with `invalid_request` and without a commit. A retry still gets its receipt.
- **Test.** `disk/repeated_redaction_uses_erasure_room`.
- **Cost.** One index lookup per redaction on a full station. [First redactions](full-station-refuses-erasures.md) have no limit.
