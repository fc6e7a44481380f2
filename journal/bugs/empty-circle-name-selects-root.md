# An empty circle name selected the root circle

- **Found by:** a tester, a model.
- **How it showed:** With an empty variable, `invite GUEST "project/$CIRCLE"` made the guest a writer of the root circle, and `grant issue --circle "project/$CIRCLE" --descendants` delegated the whole realm.
- **Cause:** Every command accepted the trailing slash that `events` and `tail` define.
- **Fix:** All three SDKs refuse a path that ends with `/`, and so the CLI and the MCP server. Event queries remove the slash first.
- **Cost:** A program that passes `REALM/` or `REALM/CIRCLE/` to an SDK must drop the slash.
- **Tests:** `tests/cases/clients/empty_circle_name_selects_root.py`, and "a path that ends with an empty name does not select the parent" in `sdk/behaviour/cases/names.toml`.
