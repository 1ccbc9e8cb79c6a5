#!/usr/bin/env python3
"""Prints how soon commits and throughput recovered after each fault of an open-loop run.

MERGED_REPORT is the output of merge_reports.py. Each line of FAULTS has a Unix time and a label.
Exits with status 1 if commits took 5 s to resume, or throughput over 5 s more to stay above 90%.
"""

import argparse
import json
import math
import sys
from pathlib import Path
from typing import Any

Report = dict[str, Any]

MAX_OUTAGE_SECONDS = 5
MAX_THROUGHPUT_RECOVERY_SECONDS = 5
MIN_THROUGHPUT_FRACTION = 0.9


def find_resume_time(gaps: list[Report], fault_time: float, end_time: float) -> float:
    """Returns the end of the last gap that overlaps the trial, or `fault_time` if none does."""
    end_times = [gap["end"] for gap in gaps if gap["end"] > fault_time and gap["start"] < end_time]
    return float(max(end_times, default=fault_time))


def find_steady_time(report: Report, resume_time: float, end_time: float) -> float:
    """Returns the time from which each whole second before `end_time` has enough commits."""
    commit_counts = {
        entry["unix_time"]: entry["read_only"] + entry["writing"] for entry in report["timeline"]
    }
    min_count = MIN_THROUGHPUT_FRACTION * report["offered_rate"]
    seconds = range(math.floor(resume_time), math.floor(end_time))
    slow_seconds = [second for second in seconds if commit_counts.get(second, 0) < min_count]
    if slow_seconds and slow_seconds[-1] == seconds[-1]:
        return math.inf
    return max((second + 1 for second in slow_seconds), default=resume_time)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("merged_report", type=Path, metavar="MERGED_REPORT")
    parser.add_argument("faults", type=Path, metavar="FAULTS")
    parser.add_argument("--trial-seconds", type=float, default=14, help="judged after each fault")
    arguments = parser.parse_args()
    report = json.loads(arguments.merged_report.read_text())

    print(f"{'fault':<28}{'first commit':>14}{'half of clients':>17}{'then to 90%':>13}")
    exit_status = 0
    for line in arguments.faults.read_text().splitlines():
        unix_time, label = line.split(maxsplit=1)
        fault_time = float(unix_time)
        end_time = fault_time + arguments.trial_seconds
        resume_time = find_resume_time(report["gaps_of_all_runs"], fault_time, end_time)
        half_time = find_resume_time(report["gaps_of_half_the_runs"], fault_time, end_time)
        outage_seconds = resume_time - fault_time
        recovery_seconds = find_steady_time(report, resume_time, end_time) - resume_time
        print(
            f"{label:<28}{outage_seconds:>14.2f}{half_time - fault_time:>17.2f}"
            f"{recovery_seconds:>13.2f}"
        )
        if (
            outage_seconds >= MAX_OUTAGE_SECONDS
            or recovery_seconds > MAX_THROUGHPUT_RECOVERY_SECONDS
        ):
            exit_status = 1
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
