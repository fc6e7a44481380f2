"""After an upgrade, a station that uses under 70% of its budget refuses posts, because of the standby room.

`--control` restarts the earlier release.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--keep-records")
runpy.run_path(str(Path(__file__).with_name("upgrade_makes_large_state_undeletable.py")))
