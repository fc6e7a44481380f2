# An empty parent name created a circle under the root

- **Found by:** a tester, a model.
- **How it showed:** `circle create project//child` created `project/child`.
- **Cause:** The parent path `project/` resolved to the root circle.
- **Fix:** That of [an empty circle name](empty-circle-name-selects-root.md): the client refuses a path that ends with `/`.
- **Test:** `tests/cases/clients/empty_parent_name_creates_under_root.py`.
