"""One real `countdown up` for all tests. COUNTDOWN_BINARY names the program."""

import itertools
import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from countdown import CountdownFileSystem

# How long a test waits before it calls something hung. Not a bound on speed.
PATIENCE_SECONDS = 120


class Cluster:
    """Three grantors, a serving `admin`, `peer-1`, `agent-1` and `agent-2`."""

    def __init__(self, folder: Path):
        self.folder = folder
        self.binary = os.environ.get("COUNTDOWN_BINARY", "countdown")
        self._numbers = itertools.count()

    def home(self, device):
        return self.folder / "homes" / device

    def run(self, device, *words):
        command = [self.binary, "--json", "--home", self.home(device), *map(str, words)]
        return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)

    def grant(self, folder, reads, owner="admin"):
        """Shares `folder` under a new name, and grants it to `agent-1`."""
        name = f"share-{next(self._numbers)}"
        self.run(owner, "share", folder, "--name", name)
        return self.run(owner, "grant", name, "--to", "agent-1", "--reads", reads)[0]["id"]

    def served(self, cap):
        """The units spent, once the rest are back from the peers."""

        def settled():
            view = self.run("admin", "show", cap)
            assert view["outstanding"] == 0
            return view["served"]

        return self.eventually(settled, AssertionError)

    def pid(self, node):
        nodes = json.loads((self.folder / "homes/cluster.json").read_text())["nodes"]
        return next(each["pid"] for each in nodes if each["name"] == node)

    def pause(self, node: str) -> None:
        """Stops a node, and waits for its threads, which work on until one takes the signal."""
        pid = self.pid(node)
        os.kill(pid, signal.SIGSTOP)

        def stopped() -> None:
            for status in Path(f"/proc/{pid}/task").glob("*/status"):
                assert "\nState:\tT" in status.read_text()

        self.eventually(stopped, (AssertionError, FileNotFoundError, ProcessLookupError))

    @staticmethod
    def eventually(attempt, passing_error):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            try:
                return attempt()
            except passing_error:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.05)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("COUNTDOWN_RUNTIME_DIR", str(cluster.folder / "runtime"))
        patch.setenv("COUNTDOWN_HOME", str(cluster.home("agent-1")))
        command = [cluster.binary, "up", cluster.folder / "homes", "--peers", "1"]
        environment = {**os.environ, "COUNTDOWN_END_WITH_PARENT": "1"}
        with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as up:
            try:
                assert up.stdout.readline() == b"ready\n"
                yield cluster
            finally:
                up.terminate()


@pytest.fixture
def fs(cluster):
    fs = CountdownFileSystem()
    yield fs
    fs.close()


@pytest.fixture
def source(tmp_path):
    """The folder that `share` shares."""
    (tmp_path / "source").mkdir()
    return tmp_path / "source"


@pytest.fixture
def share(cluster, source):
    """Writes files, and gives `agent-1`'s capability for them."""

    def share(files, reads=1000, owner="admin"):
        for path, content in files.items():
            (source / path).parent.mkdir(parents=True, exist_ok=True)
            (source / path).write_bytes(content)
        return cluster.grant(source, reads, owner)

    return share


@pytest.fixture
def writer(cluster: Cluster, source: Path) -> str:
    """`agent-1`'s capability to deliver into `source`."""
    name = f"inbox-{next(cluster._numbers)}"
    (source / "plate").write_bytes(b"plate")
    cluster.run("admin", "share", source, "--name", name)
    cluster.run("admin", "receive", name)
    return cluster.run("admin", "grant", name, "--to", "agent-1", "--writes", 9999)[0]["id"]
