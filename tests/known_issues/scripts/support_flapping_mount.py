"""A symbolic link that stands for a mount, and points briefly to the directory below it."""

import contextlib
import random
import threading
import time
from collections.abc import Iterator
from pathlib import Path


class FlappingMount:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.url = f"file://{directory}/mount/backup"
        self.outage_count = 0
        for name in ("mounted", "below"):
            (directory / name / "backup").mkdir(parents=True)
        self.switch_target("mounted")

    def switch_target(self, name: str) -> None:
        (self.directory / "next").symlink_to(name)
        (self.directory / "next").rename(self.directory / "mount")

    @contextlib.contextmanager
    def inject_outages(self, outage_seconds: float, gap_seconds: float) -> Iterator[None]:
        """Both durations are means."""
        stop = threading.Event()

        def run_outages() -> None:
            while not stop.wait(random.uniform(0, 2 * gap_seconds)):
                self.switch_target("below")
                time.sleep(random.uniform(0, 2 * outage_seconds))
                self.switch_target("mounted")
                self.outage_count += 1

        thread = threading.Thread(target=run_outages)
        thread.start()
        try:
            yield
        finally:
            stop.set()
            thread.join()
