"""Like `expired_administrator_enrols_after_pause`, with the node stopped for the pause. Needs libfaketime."""

from harness.scenarios.paused_machine import run_stopped_case

run_stopped_case(__file__)
