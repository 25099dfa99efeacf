"""A second share, whose one file gets new bytes all through a run, whatever the faults."""

import os
import time
from concurrent.futures import Future
from threading import Event, Thread

from cluster import Cluster

SHOW_BYTES = 256 << 10
REST_S = 0.7


class Publisher:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.ending, self.ended = cluster, Event(), Future()
        self.thread = Thread(target=self.run, daemon=True)
        self.secrets: list[str] = []

    def begin(self) -> None:
        for name in ["show", "versions"]:
            (self.cluster.folder / name).mkdir()
        self.publish()
        self.cluster.add_mirrors("show")
        self.thread.start()

    def leave_out_more(self) -> None:
        """The next publication adds a file, and is the only one that names it in `--exclude`."""
        self.secrets.append(f"secret-{next(self.cluster.numbers)}")

    def end(self) -> None:
        """Raises whatever has stopped the publishing."""
        self.ending.set()
        if self.thread.ident:
            self.ended.result()

    def run(self) -> None:
        try:
            while not self.ending.wait(REST_S):
                self.publish()
            self.ended.set_result(None)
        except Exception as error:
            self.ended.set_exception(error)

    def publish(self) -> None:
        folder, content, start = self.cluster.folder, os.urandom(SHOW_BYTES), time.monotonic_ns()
        (folder / "next").write_bytes(content)
        (folder / "next").rename(folder / "show/plate")
        words = ["share", folder / "show", "--name", "show", "--allow-unmirrored"]
        if self.secrets:
            (folder / "show" / (secret := self.secrets.pop())).write_text("not for holders")
            words += ["--exclude", secret]
            self.cluster.note("exclude", name=secret)
        root = self.cluster.admin.must(*words)["version"]
        (folder / "versions" / root).write_bytes(content)
        self.cluster.note("publish", start=start, end=time.monotonic_ns(), root=root)
