"""Like `late_report_imports_transfer_without_bodies`, with a transfer that commits before the copy."""

from harness import run_uncopied_case

run_uncopied_case("late_report_imports_transfer_without_bodies.py")
