# A member without room downloaded an endless list of redactions

**Found by** the existing case `peers/closed_redactions_exceed_budget`, on the merged build. The member fetched 46,080 redactions in 90 s, where the case allows 8,192. Its files stayed at 3 MiB.

**Cause.** Since [a paused mirror follows redactions](paused-mirror-keeps-redacted-text.md), `fetch_selected_redactions` reads a closed realm's whole list also without room, to find the redactions of messages that it holds. The station states the list's length.

**Fix.** Without room, a node reads as many redactions as the realm has events, plus 2,048, and then one page a minute. A hard limit was the alternative. But any member can sign valid redactions of messages that never existed, and so could hide a real one behind the limit.

**Test.** That case.

**Cost.** Behind such surplus entries, a node without room erases a body one minute later for each 512 of them. It serves no body of that realm meanwhile.
