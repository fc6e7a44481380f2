"""Like `rejoin_during_transfer_keeps_list_incomplete`, with a transfer that commits before the copy."""

from harness import run_uncopied_case

run_uncopied_case("rejoin_during_transfer_keeps_list_incomplete.py")
