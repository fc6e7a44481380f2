"""The API of the cases."""

from harness.variants.known import *
