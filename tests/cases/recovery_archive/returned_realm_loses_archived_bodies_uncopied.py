"""Like `returned_realm_loses_archived_bodies`, with a transfer that commits before the copy."""

from harness import run_uncopied_case

run_uncopied_case("returned_realm_loses_archived_bodies.py")
