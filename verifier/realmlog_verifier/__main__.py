"""Reads a generated history from standard input and prints the count of each verdict."""

import json
import sys

from .history import MismatchError, compare_history

try:
    print(json.dumps(compare_history(sys.stdin), sort_keys=True))
except MismatchError as error:
    sys.exit(str(error))
