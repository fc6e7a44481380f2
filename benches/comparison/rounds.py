"""Runs measurements alternately and computes ratios between them."""

import statistics
import sys


def run_rounds(measurements, round_count):
    """Calls each of `measurements` once per round and returns the reports by name."""
    runs = {name: [] for name in measurements}
    for round_number in range(1, round_count + 1):
        for name, run_measurement in measurements.items():
            report = run_measurement()
            runs[name].append(report)
            print_progress(f"round {round_number}/{round_count} {name}", report)
    return runs


def print_progress(label, report):
    line = f"{label:64}{report['events_per_second']:10,.0f} events/s"
    if "commit_p99_ms" in report:
        line += f", p99 {report['commit_p99_ms']:.1f} ms"
    print(line, file=sys.stderr)


def compute_ratio(runs, numerator, denominator, field="events_per_second"):
    """Returns the median over rounds of the ratio between two measurements."""
    pairs = zip(runs[numerator], runs[denominator], strict=True)
    return round(statistics.median(left[field] / right[field] for left, right in pairs), 3)
