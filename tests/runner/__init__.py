"""The parts of `tests/cases/run`."""
