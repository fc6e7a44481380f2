"""Like `returning_realm_counts_as_lost`, with a transfer that commits before the copy."""

from harness import run_uncopied_case

run_uncopied_case("returning_realm_counts_as_lost.py")
