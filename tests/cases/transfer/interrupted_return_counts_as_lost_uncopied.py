"""Like `interrupted_return_counts_as_lost`, with a transfer that commits before the copy."""

from harness import run_uncopied_case

run_uncopied_case("interrupted_return_counts_as_lost.py")
