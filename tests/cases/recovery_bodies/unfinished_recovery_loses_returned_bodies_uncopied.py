"""Like `unfinished_recovery_loses_returned_bodies`, with a transfer that commits before the copy."""

from harness import run_uncopied_case

run_uncopied_case("unfinished_recovery_loses_returned_bodies.py")
