"""A station that has grown without standby room, and uses under 70% of its budget, refuses posts.

`--control` keeps the larger budget.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--keep-records")
runpy.run_path(str(Path(__file__).with_name("upgrade_makes_large_state_undeletable.py")))
