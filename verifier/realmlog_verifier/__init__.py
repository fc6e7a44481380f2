"""A reference verifier that follows docs/protocol.md literally.

It keeps the full state after every commit and validates all evidence again on every use.
"""
