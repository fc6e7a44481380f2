"""Like `accepted_jump_ends_new_key`, with the node stopped for the pause. Needs libfaketime."""

from harness.scenarios.paused_machine import run_stopped_case

run_stopped_case(__file__)
