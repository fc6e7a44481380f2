"""Joined nodes turn retention on again after an upgrade, if the first node's files do not show that it was ever on.

The control runs this version from the start.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--no-ages")
runpy.run_path(str(Path(__file__).with_name("upgrade_revives_ended_retention.py")))
