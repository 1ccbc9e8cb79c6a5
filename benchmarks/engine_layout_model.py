#!/usr/bin/env python3
"""Models layouts of the native storage engine at full size, under uniform overwrites.

It counts bytes and expected device reads, and stores no rows. All of its figures are simulated.
"""

import math
from dataclasses import dataclass, field

DATA_BYTES = 400e9
BATCH_BYTES = 300e3 * 22.5
ROW_BYTES = 320
SCAN_ROW_COUNT = 12
PARTITION_COUNT = 200
BATCH_COUNT = 60_000
BLOOM_BYTES_PER_KEY = 1.25
BLOOM_FALSE_POSITIVE_RATE = 0.01
KEY_LIST_BYTES_PER_KEY = 6.5


@dataclass
class Layout:
    name: str
    tier_width: int
    base_ratio: float  # A partition's base is rewritten when its changes reach this share of it.
    middle_ratio: float  # Likewise for the middle run; infinite without one.
    has_key_lists: bool = True


@dataclass
class Model:
    layout: Layout
    # Each upper run is (tier, first batch, end batch), the oldest first.
    runs: list[tuple[int, int, int]] = field(default_factory=list)
    # For each partition, the first batch that its base lacks, and that its middle run lacks.
    base_ends: list[int] = field(default_factory=lambda: [0] * PARTITION_COUNT)
    middle_ends: list[int] = field(default_factory=lambda: [0] * PARTITION_COUNT)
    written_bytes: float = 0

    def merge_tiers(self) -> None:
        width = self.layout.tier_width
        self.runs = [run for run in self.runs if run[2] > min(self.middle_ends)]
        while len(self.runs) >= width and self.runs[-width][0] == self.runs[-1][0]:
            tier, first, end = self.runs[-1][0], self.runs[-width][1], self.runs[-1][2]
            self.runs[-width:] = [(tier + 1, first, end)]
            count = sum(max(0, end - max(first, start)) for start in self.middle_ends)
            self.written_bytes += count * BATCH_BYTES / PARTITION_COUNT

    def is_merge_due(self, ends: list[int], end: int, ratio: float) -> bool:
        return (end - sum(ends) / PARTITION_COUNT) * BATCH_BYTES / DATA_BYTES > ratio / 2

    def write_batch(self, end: int) -> None:
        self.runs.append((0, end - 1, end))
        self.written_bytes += BATCH_BYTES
        self.merge_tiers()
        while self.is_merge_due(self.base_ends, end, self.layout.base_ratio):
            index = self.base_ends.index(min(self.base_ends))
            self.base_ends[index] = self.middle_ends[index] = end
            self.written_bytes += DATA_BYTES / PARTITION_COUNT
        while self.is_merge_due(self.middle_ends, end, self.layout.middle_ratio):
            index = self.middle_ends.index(min(self.middle_ends))
            self.middle_ends[index] = end
            self.written_bytes += (end - self.base_ends[index]) * BATCH_BYTES / PARTITION_COUNT

    def measure_reads(self, end: int) -> list[float]:
        """Returns the reads of a get and of a scan, the run count, the space and the filter MB."""
        totals = [0.0] * 5
        for base_end, middle_end in zip(self.base_ends, self.middle_ends, strict=True):
            shares = [
                (last - max(first, middle_end)) * BATCH_BYTES / DATA_BYTES
                for _, first, last in self.runs
                if last > middle_end
            ]
            middle_share = (middle_end - base_end) * BATCH_BYTES / DATA_BYTES
            middle_count = middle_end > base_end
            bloom_count = middle_count + (0 if self.layout.has_key_lists else len(shares))
            scan_reads = 1.0 + bloom_count
            key_bytes = BLOOM_BYTES_PER_KEY * (sum(shares) + middle_share)
            if self.layout.has_key_lists:
                scan_reads += sum(1 - math.exp(-SCAN_ROW_COUNT * share) for share in shares)
                key_bytes += KEY_LIST_BYTES_PER_KEY * sum(shares)
            values = [
                1 + BLOOM_FALSE_POSITIVE_RATE * bloom_count,
                scan_reads,
                1 + middle_count + len(shares),
                1 + (end - base_end) * BATCH_BYTES / DATA_BYTES,
                key_bytes * DATA_BYTES / ROW_BYTES / 1e6,
            ]
            totals = [sum(pair) for pair in zip(totals, values, strict=True)]
        return [total / PARTITION_COUNT for total in totals]


def run_model(layout: Layout) -> list[float]:
    """Returns the write amplification and the mean of measure_reads(), in the second half."""
    model = Model(layout)
    samples = []
    for end in range(1, BATCH_COUNT + 1):
        model.write_batch(end)
        if end == BATCH_COUNT // 2:
            model.written_bytes = 0
        if end > BATCH_COUNT // 2 and end % 101 == 0:
            samples.append(model.measure_reads(end))
    means = [sum(column) / len(samples) for column in zip(*samples, strict=True)]
    return [model.written_bytes / (BATCH_BYTES * BATCH_COUNT / 2), *means]


def main() -> None:
    print("| Layout | Write amplification | Get | Scan | Runs | Space | Filters (MB) |")
    for layout in [
        Layout("Tiers of 16, Bloom filters only", 16, 0.25, math.inf, has_key_lists=False),
        Layout("Tiers of 16, key lists", 16, 0.25, math.inf),
        Layout("The same, base at 1/8", 16, 0.125, math.inf),
        Layout("Tiers of 16, key lists, middle run at 1/20", 16, 0.25, 0.05),
        Layout("The same, middle run at 1/32", 16, 0.25, 1 / 32),
        Layout("The same, tiers of 8", 8, 0.25, 0.05),
    ]:
        print(f"| {layout.name} |", *(f"{value:.2f} |" for value in run_model(layout)))


if __name__ == "__main__":
    main()
