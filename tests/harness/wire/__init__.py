"""The encodings of docs/protocol.md and docs/api.md, for cases that sign their own events."""
