"""A group that is founded by hand, so that it can be restored or upgraded."""

import itertools
import json
import select
import shutil
import signal
import subprocess

from .play import CONTROL, IP, VERBOSE, SetUp, fill, need, play, until, why

GRANTORS = ("g1", "g2", "g3")


class Site:
    def __init__(self, program, root):
        self.program, self.new, self.root = program, program, root
        self.ports = itertools.count(11000)
        self.running, self.words, self.others, self.endpoints = {}, {}, [], {}

    def address(self):
        return f"{IP}:{next(self.ports)}"

    def home(self, device):
        return self.root / device

    def command(self, device, *words):
        return [self.program, "--home", str(self.home(device)), *map(str, words)]

    def run(self, device, *words, timeout=60, **options):
        command = self.command(device, *words)
        try:
            done = subprocess.run(
                command,
                capture_output=True,
                text=True,
                errors="replace",
                timeout=timeout,
                **options,
            )
        except subprocess.TimeoutExpired:
            done = subprocess.CompletedProcess(command, 124, "", f"no answer in {timeout} s")
        if VERBOSE and words[0] not in ("id", "join", "invite"):
            print(
                f"{device}$",
                *words,
                "->",
                done.returncode,
                (done.stdout[:2500] + done.stderr[-700:]).strip(),
                flush=True,
            )
        return done

    def ok(self, device, *words, **options):
        done = self.run(device, *words, **options)
        if done.returncode:
            raise SetUp(f"`{' '.join(map(str, words))}` on {device}: {why(done)}")
        return done.stdout.strip()

    def lines(self, device, *words):
        return [json.loads(line) for line in self.run(device, "--json", *words).stdout.splitlines()]

    def spawn(self, device, *words, **options):
        options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL} | options
        self.others.append(subprocess.Popen(self.command(device, *words), **options))
        return self.others[-1]

    def start(self, device, *words, wait=30):
        """Starts a server, with its last words unless new ones are given. Returns its first line."""
        self.words[device] = words or self.words[device]
        with open(self.root / f"{device}.log", "a") as log:
            child = self.spawn(
                device, *self.words[device], stdout=subprocess.PIPE, stderr=log, text=True
            )
        self.running[device] = child
        if not wait:
            return ""
        line = (
            child.stdout.readline().strip()
            if select.select([child.stdout], [], [], wait)[0]
            else ""
        )
        if not line:
            raise SetUp(f"{device} did not start: {self.log(device)[-300:]}")
        return line

    def log(self, device):
        return (self.root / f"{device}.log").read_text(errors="replace")

    def stop(self, *devices, how=signal.SIGTERM):
        children = [self.running.pop(device) for device in devices]
        for child in children:
            child.send_signal(how)
        return [child.wait(30) for child in children]

    def kill(self, *devices):
        self.stop(*devices, how=signal.SIGKILL)

    def grantor(self, name, *more, founder="admin"):
        words = [
            "grantor",
            "run",
            "--listen",
            self.address(),
            "--founder",
            self.ok(founder, "id"),
            *more,
        ]
        self.endpoints[name] = self.start(name, *words).split()[-1]
        return self.endpoints[name]

    def found(self, names=("g1", "g2", "g3")):
        self.ok("admin", "grantor", "init", *[self.grantor(name) for name in names])

    def join(self, name, *options):
        self.ok(name, "join", input=self.ok("admin", "invite", name, *options))

    def serve(self, name, *more):
        self.start(name, "serve", "--listen", self.address(), *more)

    def states(self):
        """What `status` says of each grantor, by its name here."""
        report = self.lines("admin", "status")[0]
        names = {endpoint.split("@")[0]: name for name, endpoint in self.endpoints.items()}
        return {names.get(row["key"], row["key"]): row for row in report["grantors"]}

    def leader(self):
        leads = lambda: [name for name, row in self.states().items() if row["state"] == "leader"]
        found = until(20, leads)
        if not found:
            raise SetUp("the group has no leader")
        return found[0]

    def write(self, folder, files):
        return fill(self.root / folder, files)

    def restore(self, backup, devices, *options, names=("n1", "n2", "n3")):
        """Steps 1 to 4 of docs/backups.md, but for starting the peers."""
        self.ok(
            "admin", "grantor", "restore", backup, *[self.grantor(name) for name in names], *options
        )
        for device in devices:
            shutil.copy(self.home("admin") / "group.json", self.home(device) / "group.json")

    def group(self, peers, others=("reader",)):
        """Three grantors, serving peers that mirror for everyone, and devices that only read."""
        self.found()
        for name in (*peers, *others):
            self.join(name)
        for name in peers:
            self.serve(name)
            self.ok(name, "mirror", "allow", "--everyone")

    def stop_all(self):
        peers = [name for name in self.running if name not in self.endpoints]
        self.stop(*peers)
        self.stop(*list(self.running))
        return peers

    def upgrade(self):
        """Steps 1 and 3 of CHANGELOG.md."""
        peers = self.stop_all()
        self.program = self.new
        for name in (*GRANTORS, *peers):
            self.start(name)

    def lose_and_restore(self, *options, others=("reader",)):
        """Loses every grantor, restores the file `backup`, and starts the running peers again."""
        peers = self.stop_all()
        self.restore(self.root / "backup", [*peers, *others], *(options or ["--trust-all"]))
        for name in peers:
            self.start(name)

    def share(self, device, folder, *options, name="show"):
        return self.run(device, "share", self.root / folder, "--name", name, *options)

    def shared(self, device, folder, *options, name="show"):
        return self.ok(device, "share", self.root / folder, "--name", name, *options)

    def seen(self, owner, *options, name="show"):
        """The files of the newest version, as a reader gets them. A file that fails has its exit code."""
        cap = self.ok(owner, "grant", name, "--to", "reader", "--reads", 10000, *options)
        files = self.read_all(cap)
        self.ok(owner, "revoke", cap)
        return files

    def read_all(self, cap):
        def quietly(*words):
            return subprocess.run(
                self.command("reader", *words),
                capture_output=True,
                text=True,
                errors="replace",
            )

        files, folders = {}, [""]
        for folder in folders:
            listed = quietly("ls", cap, *[folder][: len(folder)])
            need(listed.returncode == 0, f"`ls`: {why(listed)}")
            for name in listed.stdout.splitlines():
                if name.endswith("/"):
                    folders.append(folder + name)
                else:
                    read = quietly("cat", cap, folder + name)
                    files[folder + name] = read.returncode or read.stdout[:40]
        return files


def main(trial):
    """`trial(site, control)` returns whether the result is right, and what it saw."""
    play(lambda program, top: trial(Site(program, top), CONTROL))
