#!/usr/bin/env python3
"""Finds the highest open-loop rate within a p99 limit, and its throughput per server core.

It measures the closed-loop peak, sweeps latency against throughput up to that peak, bisects the
limit, and confirms the result with a long run. Options that it does not know, such as --library,
--key-mode, --server-pids and --processes, go to `cirruskv bench`. Progress goes to stderr, and the
result to stdout as JSON.
"""

import argparse
import json
import subprocess
import sys
from dataclasses import asdict, dataclass
from pathlib import Path

SWEEP_FRACTIONS = (0.1, 0.25, 0.4, 0.55, 0.7, 0.85, 1.0, 1.15)
# A run that completes less than this share of its offered rate has built up a backlog.
MIN_COMPLETED_FRACTION = 0.98
CONFIRMATION_RATE_FACTOR = 0.9
MAX_CONFIRMATION_COUNT = 6


@dataclass(frozen=True)
class Measurement:
    offered_rate: float
    duration_seconds: float
    commits_per_second: float
    latency_ms: dict[str, dict[str, float]]
    server_cores: float | None
    commits_per_server_core: float | None
    commits_per_client_core: float
    load_average: float

    def get_worst_p99_ms(self) -> float:
        return max(latency["p99"] for latency in self.latency_ms.values())

    def is_sustained(self, p99_limit_ms: float) -> bool:
        return (
            self.get_worst_p99_ms() <= p99_limit_ms
            and self.commits_per_second >= MIN_COMPLETED_FRACTION * self.offered_rate
        )


class Search:
    def __init__(self, command: list[str], p99_limit_ms: float) -> None:
        self.command = command
        self.p99_limit_ms = p99_limit_ms
        self.measurements: list[Measurement] = []

    def measure(self, rate: float | None, seconds: float, *arguments: str) -> Measurement:
        """Runs one checked benchmark; a `rate` of None means a closed loop."""
        command = [*self.command, "--json", "--quiet", "--duration", str(seconds), *arguments]
        if rate is not None:
            command += ["--rate", str(max(1, round(rate)))]
        result = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        if result.returncode != 0:
            sys.exit(f"exit status {result.returncode} from: {' '.join(command)}")
        report = json.loads(result.stdout)
        measurement = Measurement(
            **{name: report.get(name) for name in Measurement.__annotations__}
        )
        self.measurements.append(measurement)
        print(
            f"offered {measurement.offered_rate:9.0f}/s"
            f"  completed {measurement.commits_per_second:9.0f}/s"
            f"  p99 {measurement.get_worst_p99_ms():8.2f} ms"
            f"  {measurement.commits_per_server_core or 0:7.0f}/s per server core"
            f"  over {seconds:g} s at load average {measurement.load_average:.0f}",
            file=sys.stderr,
        )
        return measurement

    def is_rate_sustained(self, rate: float, seconds: float) -> bool:
        return self.measure(rate, seconds).is_sustained(self.p99_limit_ms)

    def find_limit(self, peak_rate: float, seconds: float, bisection_count: int) -> float:
        """Returns the highest rate that a short run sustained, or 0."""
        rates = [fraction * peak_rate for fraction in SWEEP_FRACTIONS]
        low = max((rate for rate in rates if self.is_rate_sustained(rate, seconds)), default=0.0)
        high = min((rate for rate in rates if rate > low), default=1.5 * low)
        for _ in range(bisection_count):
            middle = (low + high) / 2
            if self.is_rate_sustained(middle, seconds):
                low = middle
            else:
                high = middle
        return low

    def confirm_limit(self, rate: float, seconds: float) -> Measurement | None:
        """Lowers the rate until a long run, which includes compactions, sustains it."""
        for _ in range(MAX_CONFIRMATION_COUNT):
            measurement = self.measure(rate, seconds)
            if measurement.is_sustained(self.p99_limit_ms):
                return measurement
            rate *= CONFIRMATION_RATE_FACTOR
        return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--cirruskv", type=Path, default=Path("build/bin/cirruskv"))
    parser.add_argument("--cluster-file", type=Path, required=True)
    parser.add_argument("--p99-limit-ms", type=float, default=20)
    parser.add_argument("--peak-clients", type=int, default=2000)
    parser.add_argument("--step-seconds", type=float, default=10)
    parser.add_argument("--confirm-seconds", type=float, default=60)
    parser.add_argument("--bisections", type=int, default=2)
    arguments, bench_arguments = parser.parse_known_args()
    command = [str(arguments.cirruskv), "bench", "--cluster-file", str(arguments.cluster_file)]
    search = Search([*command, *bench_arguments], arguments.p99_limit_ms)
    peak = search.measure(None, arguments.step_seconds, "--clients", str(arguments.peak_clients))
    rate = search.find_limit(peak.commits_per_second, arguments.step_seconds, arguments.bisections)
    headline = search.confirm_limit(rate, arguments.confirm_seconds) if rate > 0 else None
    result = {
        "headline": headline and asdict(headline),
        "peak": asdict(peak),
        "runs": [asdict(measurement) for measurement in search.measurements],
    }
    print(json.dumps(result, indent=2))
    if headline is None:
        print(f"no rate was sustained with p99 <= {arguments.p99_limit_ms} ms", file=sys.stderr)
    return int(headline is None)


if __name__ == "__main__":
    sys.exit(main())
