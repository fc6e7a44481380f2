"""Steps that a few related cases share."""
