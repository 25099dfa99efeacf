"""The cluster of `countdown up`. `peer-1` owns the share `show`, `agent-1` reads it, and `agent-2` writes."""

import json
import os
import signal
import subprocess
import tempfile
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, NoReturn

from .play import IP, VERBOSE, Done, Verdict, fill, need, play, system, until, why
from .thin_link import ThinLink

Child = subprocess.Popen[bytes]
Files = dict[str, bytes]


class Studio:
    def __init__(self, binary: str, top: Path, peers: int, agents: int) -> None:
        self.binary, self.top, self.homes, self.follower = binary, top, top / "homes", ""
        self.started: list[Child] = []
        sizes = "--peers", peers, "--agents", agents, "--relays", 0
        self.spawn([binary, "up", self.homes, *sizes, "--ip", IP], "up")
        self.await_words("up", "ready")
        nodes = json.loads((self.homes / "cluster.json").read_text())["nodes"]
        self.nodes = {it["name"]: it for it in nodes}

    # Processes

    def spawn(self, command: Iterable[object], log: str) -> Child:
        with open(self.top / f"{log}.log", "ab") as out:
            words = [str(it) for it in command]
            child = subprocess.Popen(words, stdout=out, stderr=out, start_new_session=True)
        self.started.append(child)
        return child

    def log(self, name: str) -> str:
        return (self.top / f"{name}.log").read_text(errors="replace")

    def await_words(self, log: str, words: str) -> None:
        need(until(60, lambda: words in self.log(log)), f"{log}: {self.log(log)[-300:]}")

    def signal(self, name: str, how: int) -> None:
        os.kill(self.nodes[name]["pid"], how)

    def stop(self, name: str, how: int | None = None) -> None:
        def has_ended() -> bool:
            try:
                state = (process / "stat").read_text().rsplit(")", 1)[1].split()[0]
                return state == "Z" and len(os.listdir(process / "task")) == 1
            except OSError:
                return True

        process = Path(f"/proc/{self.nodes[name]['pid']}")
        self.signal(name, how or signal.SIGTERM)
        need(until(30, has_ended), f"{name} did not stop")

    def start(self, name: str) -> None:
        """Returns once it listens."""
        log = f"{name}-{len(self.started)}"
        self.nodes[name]["pid"] = self.spawn(self.nodes[name]["command"], log).pid
        self.await_words(log, f"{IP}:")

    def inject(self, name: str, fault: str, *options: object) -> Child:
        """Has `strace` inject `fault` into the system calls of that node, once it is attached."""
        command = ["strace", "-f", "-e", f"inject={fault}", *options, "-p", self.nodes[name]["pid"]]
        strace = self.spawn(command, f"strace-{name}")
        self.await_words(f"strace-{name}", "attached")
        return strace

    def mount(self, place: Path, *how: object) -> Path:
        place.mkdir(parents=True, exist_ok=True)
        system("mount", *how, place)
        return place

    # Commands

    def line(self, device: str, *args: object) -> list[str]:
        return [self.binary, "--home", str(self.homes / device), *map(str, args)]

    def run(self, device: str, *args: object) -> Done:
        done = subprocess.run(self.line(device, *args), capture_output=True, timeout=110)
        if VERBOSE:
            print(f"{device}$", *args, "->", done.stdout[:400], why(done), flush=True)
        return done

    def ok(self, device: str, *args: object) -> str:
        done = self.run(device, *args)
        need(not done.returncode, f"`{' '.join(map(str, args[:2]))}` on {device}: {why(done)}")
        return done.stdout.decode().strip()

    def json(self, device: str, *args: object) -> Any:
        return json.loads(self.ok(device, "--json", *args).splitlines()[-1])

    # Publishing

    def show(self, files: Files) -> Path:
        """Adds these files to the share, and gives its folder."""
        self.ok("peer-1", "share", fill(self.top / "show", files), "--name", "show")
        return self.top / "show"

    def watch(self, device: str, folder: Path, *args: object) -> Child:
        line = self.line(device, "share", folder, "--name", "show", "--watch", *args)
        child = self.spawn(line, f"watch-{device}")
        self.await_words(f"watch-{device}", "shared show")
        return child

    def second_owner(self, name: str = "peer-2") -> Path:
        """Makes `name` an owner, and gives its copy of the share."""
        self.ok("peer-1", "owners", "show", "--add", name)
        cap = self.ok("peer-1", "grant", "show", "--to", name, "--reads", 100000)
        self.ok(name, "get", cap, self.top / f"copy-{name}")
        self.ok("peer-1", "revoke", cap)
        return self.top / f"copy-{name}"

    def behind_thin_link(self, files: Files) -> ThinLink:
        """Shares `files`, and gives the link by which the on-demand mirror `peer-2` fetches them."""

        def has_fetched() -> bool:
            self.cat(cap, "warm")
            rows = self.json("peer-1", "mirror", "list", "show")
            return any((it.get("cache") or {}).get("bytes") for it in rows)

        publisher = self.nodes["peer-1"]["command"]
        host, port = publisher[publisher.index("--listen") + 1].split(":")
        link = ThinLink((host, int(port)), f"{IP}9")
        publisher += ["--advertise", link.address]
        self.nodes["peer-2"]["command"] += ["--dial-from", link.slow_ip]
        for name in "peer-1", "peer-2":
            self.stop(name)
            self.start(name)
        self.show(files | {"warm": b"x"})
        self.ok("peer-1", "mirror", "add", "show", "--to", "peer-2", "--on-demand")
        cap = self.grant("peer-1")
        need(until(20, has_fetched), "the mirror fetches nothing")
        return link

    # Reading

    def grant(self, owner: str, *args: object, share: str = "show") -> str:
        return self.ok(owner, "grant", share, "--to", "agent-1", "--reads", 100000, *args)

    def count(self, reads: int) -> str:
        return self.ok("peer-1", "grant", "show", "--to", "agent-1", "--reads", reads)

    def status(self, cap: str) -> Any:
        return self.json("admin", "show", cap)

    def cat(self, cap: str, path: str) -> Done:
        return self.run("agent-1", "cat", cap, path)

    def newest(self, path: str) -> bytes | str:
        """What a reader of the newest version gets, or how it fails."""
        self.follower = self.follower or self.grant("peer-1", "--follow")
        done = self.cat(self.follower, path)
        return why(done) if done.returncode else done.stdout

    def gateway(self, cap: str, *args: object, device: str = "agent-1") -> str:
        log = f"gateway-{len(self.started)}"
        self.spawn(self.line(device, "gateway", cap, *args), log)
        self.await_words(log, "http")
        return next(word for word in self.log(log).split() if word.startswith("http"))

    def mounted(self, cap: str, *args: object) -> Path:
        place = self.top / f"mount-{len(self.started)}"
        self.spawn(self.line("agent-1", "mount", cap, place, "--foreground", *args), place.name)
        need(until(20, lambda: os.path.ismount(place)), "no mount")
        return place

    def fsspec(self) -> Any:
        """fsspec, with `countdown://` reading as `agent-1`."""
        os.environ.update(COUNTDOWN_HOME=str(self.homes / "agent-1"), COUNTDOWN_BINARY=self.binary)
        import fsspec

        import countdown

        fsspec.register_implementation("countdown", countdown.CountdownFileSystem, clobber=True)
        return fsspec

    # Delivering

    def receiving(self, folder: Path | None = None, *args: object) -> Path:
        """Shares eight plates, and receives into their folder."""
        plates = {f"plates/{n}": b"plate %d" % n for n in range(8)}
        folder = fill(folder or self.top / "show", plates)
        self.ok("peer-1", "share", folder, "--name", "show")
        self.ok("peer-1", "receive", "show", *args)
        return folder

    def writer(self, path: str = "out", *args: object, to: str = "agent-2") -> str:
        terms = "--to", to, "--path", path, "--writes", 10000
        return self.ok("peer-1", "grant", "show", *terms, *args)

    def local(self, data: bytes | Files) -> Path:
        """A new file with these bytes, or a new folder with these files."""
        folder = Path(tempfile.mkdtemp(dir=self.top, prefix="job-"))
        return fill(folder, data) if isinstance(data, dict) else fill(folder, {"f": data}) / "f"

    def put(self, cap: str, path: str, data: bytes | Files, *args: object) -> Done:
        return self.run("agent-2", "put", cap, self.local(data), "--path", path, *args)

    def confirmed(self, *args: Any) -> None:
        done = self.put(*args)
        need(not done.returncode, f"`put`: {why(done)}")

    # Editing

    def editor(self, to: str, path: str = "plates", reads: int = 10000) -> str:
        return self.writer(path, "--edit", "--reads", reads, to=to)

    def artists(self) -> tuple[Path, Path]:
        """Both agents may edit the eight plates. Gives the copies that they have fetched."""
        self.receiving()
        for name in "agent-1", "agent-2":
            self.editor(name)
            self.ok(name, "get", "show", self.top / name, "--delete")
        return self.top / "agent-1", self.top / "agent-2"

    def listed(self, folder: str = "plates") -> list[str]:
        return self.ok("peer-1", "ls", "show", folder).split()


def frames(folder: str, numbers: Iterable[int]) -> Files:
    name = folder.encode()
    return {f"{folder}/f.{it:04d}.exr": b"frame %04d of %s" % (it, name) for it in numbers}


def main(
    test: Callable[[Studio], Verdict], peers: int = 1, agents: int = 2, in_memory: bool = False
) -> NoReturn:
    play(lambda binary, top: test(Studio(binary, top, peers, agents)), in_memory)
