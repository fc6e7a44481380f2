# Time filters misread a zone name and a time of day

**Found by** models acting as testers: `clients/time_filter_ignores_zone_name` and `clients/time_of_day_read_as_age`.

**How it showed.** `--since 2027-01-09T03:00:00[Asia/Tokyo]` was read as UTC, and `--until 21:30:00` as 21.5 hours ago. Both listed the wrong events with status 0.

**Cause.** jiff's civil parser discards a zone, and its duration parser accepts `HH:MM:SS`.

**Fix.** `parse_time`, which `events`, `audit events` and MCP share, applies the zone and refuses a time of day without a date. An age can no longer be written with colons.

**Test.** `times_keep_their_zone_or_are_refused`, and both cases.
