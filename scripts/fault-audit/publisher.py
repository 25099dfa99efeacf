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

    def begin(self) -> None:
        for name in ["show", "versions"]:
            (self.cluster.folder / name).mkdir()
        self.publish()
        mirrors = [peer.name for peer in self.cluster.peers[1:]]
        self.cluster.admin.must("mirror", "add", "show", "--to", *mirrors)
        Thread(target=self.run, daemon=True).start()

    def end(self) -> None:
        """Raises whatever has stopped the publishing."""
        self.ending.set()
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
        root = self.cluster.admin.must("share", folder / "show", "--name", "show")["version"]
        (folder / "versions" / root).write_bytes(content)
        self.cluster.note("publish", start=start, end=time.monotonic_ns(), root=root)
