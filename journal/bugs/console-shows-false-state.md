# The console showed outdated, missing or ambiguous state as fact

**Found by** a model acting as tester, in Chromium.

| How it showed | Cause | Fix | Test in `user::console::accuracy` |
|---|---|---|---|
| An edited post kept its old text, unmarked | The page ignored `message_id` | A replaced post or edit is marked, also if the edit is on a later page. The detail has the current text. Rows of one message show its id | `edited_post_is_marked_on_every_page` |
| After a removal the page moved to another circle or realm, under "live" | A refusal changed the selection | The selection stays, loses its content and says why. It continues if the reader returns | `removal_from_the_selected_circle_or_realm_is_reported` |
| Records at a realm loaded forever, or omitted child circles | Only the root circle was read, and an error left "Loading…" | Every readable circle is listed, and an error replaces "Loading…" | `records_of_a_realm_cover_every_readable_circle` |
| The last page repeated rows | It was replaced by the newest 100 events | It stays short, and follows new events until it is full | `paging_from_the_oldest_event_lists_each_once` |
| Clicks were lost | A refresh replaced the row between press and release | The press selects, and the focus survives a refresh | `click_selects_its_row_although_an_event_arrives` |
| A claim looked like a write, "[redacted]" like a redaction, two keys or circles like one, and a closed realm like a live one | The page dropped holds, white space, parents and settings, and wrote its own words as plain text | It shows them, and gives its own words a style that text cannot have | `different_events_keys_circles_and_realms_are_distinguishable` |

Realms and sibling circles of equal name now show their ids, and the realm list says when it may be incomplete.

**Cost.** An earlier page takes one more request per refresh, and one per message if over 100 edits are new to it. Records at a realm take one request per circle until the page is full.
