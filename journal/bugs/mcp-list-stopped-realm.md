# One denied realm broke the MCP tool `list`

**Found by** a model acting as tester.

**Symptom.** The tool gave `forbidden` and no circle of any realm.

**Cause.** It failed on the first realm whose circles it could not read.

**Fix.** A stopped realm that cannot be read becomes one item with its error. A realm that the person has just left is skipped.

**Cost.** None.

**Test.** `mcp/mcp_list_stopped_realm`.
