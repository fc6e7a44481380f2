# A marker of a lost commit ended the stream of all realms for good

**Found by** a model acting as tester, by reading how markers meet generations.

**Symptom.** After a recovery that lost commits, `tail --all`, `forward` and the SDKs failed with `invalid_cursor` again after the realm's cursor had been replaced. If the reader was no longer in the circle, the failure came only when they returned to it.

**Cause.** The marker of a circle that the reader has left is a token. The backlog decoded it, and a client does not know which of its ids are such markers.

**Fix.** When a realm opens, the node moves each invalid marker back to the last token before the generation's first commit. The circle has been sent at least that far. The root circle's marker, which bounds the start, is replaced only if the realm's cursor is of the current generation, so a client that has seen lost commits still gets its one error.

**Cost.** A second recovery invalidates the tokens of the first one's generation too. A circle that the reader left in that generation can then repeat its events since the first recovery.

**Tests.** `generations/lost_marker_ends_all_realms`, and `lost_marker_returns_to_last_valid_token`.
