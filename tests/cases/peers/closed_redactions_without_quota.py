"""Like `closed_redactions_exceed_budget`, without `max_bytes_per_station`, so that only the disk budget ends the list."""

from harness.mock_peer_runner import run_scenario

run_scenario("closed_redactions", "--no-quota")
