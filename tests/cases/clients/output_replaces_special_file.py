"""An SDK that is given a device or a pipe as its output file must refuse it, and must not put a file there.
The paths are named pipes. In the control they are regular files.
"""

import os
from pathlib import Path

from harness import IS_CONTROL, Organization, run_comparison_case, run_python_client, run_typescript_client

PYTHON_SOURCE = """
    try:
        realmlog.Credential.load("alpha.json").save("python")
    except OSError as error:
        print(error)
"""
TYPESCRIPT_SOURCE = """
    try {
      realmlog.Credential.load("alpha.json").save("typescript");
    } catch (error) {
      console.log(String(error));
    }
"""


def run_scenario():
    Organization("alpha")
    paths = [Path(name) for name in ["python", "typescript"]]
    for path in paths:
        path.write_text("{}") if IS_CONTROL else os.mkfifo(path)
    outputs = [
        run_python_client(PYTHON_SOURCE),
        run_typescript_client(TYPESCRIPT_SOURCE),
    ]
    results = [
        (path.is_fifo(), "not a regular file" in str(output)) for path, output in zip(paths, outputs, strict=True)
    ]
    return [(not IS_CONTROL, not IS_CONTROL)] * 2, results


run_comparison_case(run_scenario)
