# An earlier listing disabled the check of a put, or failed another worker's

**Found by** a model acting as tester.

**Symptom.** After one listing without a worker name, a worker's put replaced a record that another worker of its credential had created since its own listing. A worker that had listed nothing could not put another actor's record. After a recovery with a lower offset, a put replaced a record created since a listing.

**Cause.** Unnamed listings counted for named workers, who then got the exemption for one's own writes. A listing's head was compared with versions of another generation.

**Fix.** Named and unnamed listings have separate entries, and only unnamed commands get the exemption. A worker's unread record must be absent, or precede each listing's head, which the node must still accept. Always requiring absence would be simpler, but would refuse every record beyond the listed page.

**Cost.** One more request for each listed prefix. Where a head is invalid or unknown, as after the restart of an unnamed MCP server, an existing record must be read before it is written.

**Test.** `records/unnamed_listing_allows_overwrite`, `records/unnamed_listing_blocks_other_worker`, `recovery/recovery_lets_listing_overwrite`.
