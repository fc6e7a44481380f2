"""Runs client programs that use the project's Python, TypeScript and Rust SDKs."""

import json
import shutil
import subprocess
import sys
import tempfile
import textwrap
from pathlib import Path

from harness.child_processes import run_program, start_process
from harness.environment import PROGRAM_DIRECTORY, PROJECT_DIRECTORY, WORK_DIRECTORY

PYTHON_SDK_DIRECTORY = PROJECT_DIRECTORY / "sdk/python/src"
TYPESCRIPT_SDK_DIRECTORY = PROJECT_DIRECTORY / "sdk/typescript"


def build_python_command(source, *arguments):
    """Return the command that runs `source`, in which `asyncio`, `json`, `sys` and `realmlog` are imported."""
    header = f"import sys\nsys.path.insert(0, {str(PYTHON_SDK_DIRECTORY)!r})\nimport asyncio, json, realmlog\n"
    return [sys.executable, "-B", "-c", header + textwrap.dedent(source), *arguments]


def build_typescript_command(source, *arguments):
    """Return the command that runs `source`, in which `realmlog` is imported."""
    with tempfile.NamedTemporaryFile("w", suffix=".mts", dir=WORK_DIRECTORY, delete=False) as source_file:
        source_file.write(f'import * as realmlog from "{TYPESCRIPT_SDK_DIRECTORY}/src/index.ts";\n')
        source_file.write(textwrap.dedent(source))
    loader_path = TYPESCRIPT_SDK_DIRECTORY / "node_modules/tsx/dist/loader.mjs"
    return ["node", "--import", loader_path.as_uri(), source_file.name, *arguments]


def run_python_client(source, *arguments):
    return run_program(build_python_command(source, *arguments), timeout=170)


def run_typescript_client(source, *arguments):
    return run_program(build_typescript_command(source, *arguments))


def build_rust_client(name, source):
    """Build `source` against the project's Rust SDK in PROJECT/target/sdk-cases, and return the program's path."""
    crate_directory, target_directory = WORK_DIRECTORY / name, PROJECT_DIRECTORY / "target/sdk-cases"
    (crate_directory / "src").mkdir(parents=True)
    (crate_directory / "src/main.rs").write_text(source)
    shutil.copy(PROJECT_DIRECTORY / "Cargo.lock", crate_directory)
    (crate_directory / "Cargo.toml").write_text(
        f'[package]\nname = "{name}"\nversion = "0.0.0"\nedition = "2024"\n[dependencies]\n'
        f'realmlog-client = {{ path = "{PROJECT_DIRECTORY}/crates/realmlog-client" }}\n'
        'tokio = { version = "1", features = ["full"] }\n[workspace]\n[profile.dev]\ndebug = false\n'
    )
    run_program(
        ["cargo", "build", "--quiet", "--jobs", 3, "--target-dir", target_directory], cwd=crate_directory, timeout=900
    )
    return shutil.copy(target_directory / "debug" / name, WORK_DIRECTORY / f"{name}.bin")


class SteppedClient:
    """A client process that prints one JSON line per step, and reads a line before each later step."""

    def __init__(self, command, log_name):
        self.log_name = log_name
        self.process = start_process(command, log_name, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def start_step(self):
        print(file=self.process.stdin, flush=True)

    def read_result(self):
        line = self.process.stdout.readline()
        if not line:
            raise RuntimeError(f"the client exited: {Path(self.log_name).read_text()[-2000:]}")
        return json.loads(line)

    def run_step(self):
        self.start_step()
        return self.read_result()


def post_from_agents(node, name, realm_id, post_count, agent_count, body_bytes):
    """Post from `agent_count` new agents of the person whose credential file is `name`.json."""
    arguments = [node.url, f"{name}.json", realm_id, post_count, agent_count, body_bytes]
    run_program(build_python_command((PROGRAM_DIRECTORY / "agent_load.py").read_text(), *arguments))
