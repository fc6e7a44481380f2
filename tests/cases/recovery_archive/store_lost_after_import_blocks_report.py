"""No repetition of `--skip-archive` gives up an archive that is lost between its import and a member's report.

With --control the archive stays readable.
"""

from harness import run_case
from harness.scenarios.failing_body_search import EXPECTED, recover_with_failing_archive

run_case(lambda: recover_with_failing_archive(removes_store=True), EXPECTED)
