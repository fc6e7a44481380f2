# A key rotation reverted an organization's addresses

**Found by** a model acting as tester: `operations/local_key_reverts_addresses`.

**How it showed.** A node that had missed a `set-address` got the new key first. The whole consortium went back to the old address.

**Cause.** It signed its outdated list with the new key, which outranks any version. Its siblings adopted that list and signed it again.

**Fix.** A node keeps its own organization's list of the higher version, and publishes it when it gets the key. A change of addresses on a node whose key is older than the published one was silently dropped, and now fails.

**Test.** The case, and `new_key_on_an_outdated_sibling_reverts_no_address`.

**Cost.** Other organizations still have the outdated list until a current node has the key.

**No fix.** Two organizations that change all addresses at once, with no third member reachable, know no address at which the other listens. The file exchange in `operations.md`, or host names, supply one.
