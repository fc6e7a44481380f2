# A member without room downloads an endless list of redactions (open)

**Found by** the existing case `peers/closed_redactions_exceed_budget`, on the merged build. The member fetched 46,080 redactions in 90 s, where the case allows 8,192. Its files stayed at 3 MiB.

**Cause.** Since [a paused mirror follows redactions](paused-mirror-keeps-redacted-text.md), `fetch_selected_redactions` reads a closed realm's whole list also without room, to find the redactions of messages that it holds. The station states the list's length.

**Fix.** None yet; undoing that change would leave redacted text in the files. Untried: without room, read no more of the list than the realm has events, plus a constant.
