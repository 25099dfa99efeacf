"""Every way of reading, and every kind of holder, behind one interface each."""

import errno
import http.client
import itertools
import os
import random
import subprocess
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from ipaddress import IPv4Address
from pathlib import Path

from conftest import PATIENCE_SECONDS, Cluster

from countdown import CountdownFileSystem, DeniedError, ExhaustedError, UnavailableError

NUMBERS = itertools.count()
EXIT_CODES = {3: "not_found", 4: "denied", 5: "exhausted", 6: "unavailable"}
ERRNOS = {
    errno.ENOENT: "not_found",
    errno.EACCES: "denied",
    errno.EDQUOT: "exhausted",
    errno.EIO: "unavailable",
}
ERRORS = {
    FileNotFoundError: "not_found",
    DeniedError: "denied",
    ExhaustedError: "exhausted",
    UnavailableError: "unavailable",
}
# Gives a file's bytes, or the outcome of its refusal. Most first ask whether the file exists.
Read = Callable[[str], bytes | str]


@dataclass
class Held:
    """What ``device`` reads by, and the capability whose count pays for that."""

    device: str
    cap: str
    count: str


class Share:
    """A new share of ``peer-1``, which is no administrator."""

    owner = "peer-1"

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster, self.folder, self.name = cluster, folder, f"show-{next(NUMBERS)}"

    def publish(self, files: dict[str, bytes | str]) -> None:
        """Text stands for the target of a symbolic link."""
        for name, content in files.items():
            path = self.folder / name
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content) if isinstance(content, bytes) else path.symlink_to(content)
        self.cluster.run(self.owner, "share", self.folder, "--name", self.name)

    def grant(self, holder: str, *options: object) -> str:
        words = ["grant", self.name, "--to", holder, *options]
        return str(self.cluster.run(self.owner, *words)[0]["id"])


def new_team(cluster: Cluster, size: int) -> tuple[str, list[str]]:
    """Gives its name as a holder, and its devices."""
    team = f"farm{next(NUMBERS)}"
    members, invitation = [f"{team}-{it + 1}" for it in range(size)], cluster.folder / team
    cluster.run("admin", "team", "add", team)
    invited = cluster.run("admin", "invite", "--team", team, "--uses", size)
    invitation.write_text(invited["invitation"])
    for member in members:
        cluster.run(member, "join", invitation)
    return f"team:{team}", members


@contextmanager
def running(cluster: Cluster, device: str, *words: object) -> Iterator[str]:
    """Gives the first line of a command that runs until the block ends."""
    line = [cluster.binary, "--home", cluster.home(device), *map(str, words)]
    environment = os.environ | {"COUNTDOWN_END_WITH_PARENT": "1"}
    with subprocess.Popen(line, stdout=subprocess.PIPE, text=True, env=environment) as process:
        try:
            assert (first := process.stdout.readline())
            yield first.strip()
        finally:
            process.terminate()


@contextmanager
def device(share: Share, *options: object) -> Iterator[Held]:
    cap = share.grant("agent-1", *options)
    yield Held("agent-1", cap, cap)


@contextmanager
def member(share: Share, *options: object) -> Iterator[Held]:
    team, members = new_team(share.cluster, 2)
    cap = share.grant(team, *options)
    yield Held(members[0], cap, cap)


@contextmanager
def pooled_child(share: Share, *options: object) -> Iterator[Held]:
    yield lend(share.cluster, share.grant("agent-1", *options))


def lend(cluster: Cluster, parent: str) -> Held:
    words = ["delegate", parent, "--to", "agent-2", "--pooled", "--reads", "100k"]
    return Held("agent-2", cluster.run("agent-1", *words)[0]["id"], parent)


@contextmanager
def link(share: Share, *options: object) -> Iterator[Held]:
    """It is read by its URL."""
    address = f"{IPv4Address(random.randrange(0x7F80_0000, 0x7FFF_0000))}:8443"
    with running(share.cluster, "agent-2", "portal", "--listen", address):
        made = share.cluster.run(share.owner, "link", share.name, "--portal", "agent-2", *options)
        yield Held("agent-2", made["url"], made["id"])


def output_of(cluster: Cluster, device: str, *words: object) -> bytes | str:
    line = [cluster.binary, "--home", cluster.home(device), *map(str, words)]
    done = subprocess.run(line, stdout=subprocess.PIPE, check=False)
    return EXIT_CODES[done.returncode] if done.returncode else done.stdout


def fetch(url: str, method: str = "GET") -> bytes | str:
    try:
        return fetch_once(urllib.request.Request(url, method=method))
    except http.client.IncompleteRead as cut:
        # A refusal that comes after the headers cuts the reply short. The rest must get its status.
        assert not cut.partial, "each of these files is one block"
        rest = urllib.request.Request(url, headers={"Range": "bytes=0-"})
        assert isinstance(outcome := fetch_once(rest), str)
        return outcome


def fetch_once(request: urllib.request.Request) -> bytes | str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(request, None, PATIENCE_SECONDS) as it:
            return bytes(it.read())
    except urllib.error.HTTPError as error:
        return error.headers["Countdown-Outcome"]


@contextmanager
def get(cluster: Cluster, held: Held) -> Iterator[Read]:
    def read(path: str) -> bytes | str:
        copy = cluster.folder / f"copy-{next(NUMBERS)}"
        result = output_of(cluster, held.device, "get", held.cap, copy, "--path", path)
        return result if isinstance(result, str) else (copy / path).read_bytes()

    yield read


@contextmanager
def cat(cluster: Cluster, held: Held) -> Iterator[Read]:
    yield lambda path: output_of(cluster, held.device, "cat", held.cap, path)


@contextmanager
def mount(cluster: Cluster, held: Held) -> Iterator[Read]:
    def read(path: str) -> bytes | str:
        try:
            (top / path).stat()
            return (top / path).read_bytes()
        except OSError as error:
            return ERRNOS[error.errno]

    top = cluster.folder / f"mount-{next(NUMBERS)}"
    with running(cluster, held.device, "mount", held.cap, top, "--foreground"):
        yield read


@contextmanager
def gateway(cluster: Cluster, held: Held) -> Iterator[Read]:
    with running(cluster, held.device, "gateway", held.cap) as url:
        yield lambda path: fetch(url + path, "HEAD") or fetch(url + path)


@contextmanager
def python(cluster: Cluster, held: Held) -> Iterator[Read]:
    def read(path: str) -> bytes | str:
        try:
            fs.info(f"{held.cap}/{path}")
            return fs.cat_file(f"{held.cap}/{path}")
        except OSError as error:
            return ERRORS[type(error)]

    fs = CountdownFileSystem(home=cluster.home(held.device))
    try:
        yield read
    finally:
        fs.close()


@contextmanager
def portal(_cluster: Cluster, held: Held) -> Iterator[Read]:
    yield lambda path: fetch(held.cap + path)


Way = Callable[[Cluster, Held], AbstractContextManager[Read]]
Holder = Callable[..., AbstractContextManager[Held]]
# A portal reads only links, and nothing else can read one.
PAIRS: list[tuple[Way, Holder]] = [
    *itertools.product([get, cat, mount, gateway, python], [device, member, pooled_child]),
    (portal, link),
]
