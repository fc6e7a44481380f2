# An agent could not filter by the author that events show

**Found by** a model acting as tester.

**Symptom.** For an agent of one circle, `--author bob@beta` gave `not_found`, and `events REALM --author SHORT_ID@beta` gave `out_of_scope`. The MCP tool `read` shares that code.

**Cause.** An agent cannot list labels, and the fallback matched only the ids of the root circle's members.

**Fix.** The fallback matches the ids and labels of the members of the selected circles that the caller may read.

**Cost.** One more request. As before, a former member needs the whole id, or a label that a person gives.

**Test.** `clients/agent_cannot_filter_by_shown_author`.
