"""Like `slow_read_drops_bodies_from_transfer`, with a transfer that commits before the copy. Needs strace."""

from harness import run_uncopied_case

run_uncopied_case("slow_read_drops_bodies_from_transfer.py")
