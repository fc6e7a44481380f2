"""With `--skip-archive`, one unreadable object costs `--wait` seconds for each realm in it, and the command fails.

With --control the archive stays readable.
"""

from harness import run_case
from harness.scenarios.failing_body_search import EXPECTED, recover_with_failing_archive

run_case(lambda: recover_with_failing_archive(removes_store=False), EXPECTED)
