"""A late report finds no conflict in a reopened realm that the recovering station has transferred, and is still a member of.

It runs `released_realm_hides_fork` with `--member`. The control leaves out the transfer.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--member")
runpy.run_path(str(Path(__file__).with_name("released_realm_hides_fork.py")))
