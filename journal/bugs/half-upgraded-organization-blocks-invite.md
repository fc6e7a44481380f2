# `invite` failed during a rolling upgrade

**Found by** a model acting as tester. A regression of b0c58b2.

**How it showed.** In another station's realm, `invite` gave `upgrade_required` if the client's first node ran release 0.2.0.

**Cause.** Every invitation asked for the station's head, and only one node.

**Fix.** The SDKs try each endpoint. If none has the route, an invitation fails only if it depends on the head: when it would add the person to a circle that it does not name and that seems empty.

**Cost.** One more request for each node that is not upgraded.

**Test.** `upgrade/half_upgraded_organization_blocks_invite`.
