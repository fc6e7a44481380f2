"""A station that is still recovering must ask again an organization that has reported and then restored a newer backup.

It runs `newer_backup_revives_idle_tenure` with `--unfinished`. The control restores the older backup again.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--unfinished")
runpy.run_path(str(Path(__file__).with_name("newer_backup_revives_idle_tenure.py")))
