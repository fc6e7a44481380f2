# An empty circle name selected the root circle

- **Found by:** a tester, a model.
- **How it showed:** With an empty variable, `invite GUEST "project/$CIRCLE"` made the guest a writer of the root circle, and `grant issue --circle "project/$CIRCLE" --descendants` delegated the whole realm.
- **Cause:** Every command accepted the trailing slash that `events` and `tail` define.
- **Fix:** The commands that post, access records, or change members or grants refuse it.
- **Limit:** The SDKs and the MCP server still resolve such a path to the parent circle.
- **Test:** `tests/cases/clients/empty_circle_name_selects_root.py`.
