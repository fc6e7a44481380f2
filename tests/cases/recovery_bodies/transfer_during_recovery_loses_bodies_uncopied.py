"""Like `transfer_during_recovery_loses_bodies`, with a transfer that commits before the copy."""

from harness import run_uncopied_case

run_uncopied_case("transfer_during_recovery_loses_bodies.py")
