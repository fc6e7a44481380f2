"""Starts child processes, and kills those that outlive the case."""

import subprocess

processes = []


def start_process(command, log_name, **options):
    options.setdefault("stdout", open(log_name, "a"))
    processes.append(subprocess.Popen(list(map(str, command)), stderr=open(log_name, "a"), **options))
    return processes[-1]


def run_process(command, check=True, timeout=150, **options):
    """Run `command`, and return its `CompletedProcess`. With `check`, raise unless its exit status is 0."""
    command = list(map(str, command))
    result = subprocess.run(command, capture_output=True, text=True, errors="replace", timeout=timeout, **options)
    if check and result.returncode:
        raise RuntimeError(f"{str(command)[:500]} exited with status {result.returncode}: {result.stderr[-3000:]}")
    return result


def run_program(command, **options):
    """Run `command`, and return its standard output."""
    return run_process(command, **options).stdout.strip()


def summarize_result(result, max_length=300):
    return f"status {result.returncode} ({' '.join((result.stderr or result.stdout).split())[:max_length]})"


def kill_processes():
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()
