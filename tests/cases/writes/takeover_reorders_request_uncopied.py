"""Like `takeover_reorders_request`, with a transfer that commits before the copy."""

from harness import run_uncopied_case

run_uncopied_case("takeover_reorders_request.py")
