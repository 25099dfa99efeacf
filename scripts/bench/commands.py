#!/usr/bin/env python3
"""Times the commands on small and large inputs, beside other tools, and checks every answer.

    python3 scripts/bench commands target/release/countdown [SUITE]...

Each run of a suite has a new cluster on loopback, and so empty caches; the inputs are in the page
cache. It needs b3sum, curl, nginx, openssl, rclone, rsync, FUSE, and 15 GiB in the temporary
folder.
"""

import argparse
import json
import os
import resource
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
# Folder: (files, bytes in each).
REEL = {
    "one": (1, 4 * KIB),
    "small": (2000, 32 * KIB),
    "frames": (100, 8 * MIB),
    "movie": (1, 2 * GIB),
    "many": (100_000, 0),
}
INPUTS = {
    "reel": REEL,
    "small": {"small": REEL["small"]},
    "shot": {"small": REEL["small"], "frames": (32, 8 * MIB)},
    "rushes": {f"day{day}": (1, GIB) for day in range(4)},
    "million": {f"sq{n // 25:02}/sh{n % 25:02}": (1000, 100) for n in range(1000)},
    "stills": {f"roll{n:02}": (500, 20 * KIB) for n in range(100)},
    "archive": {
        "scan": (1, 700_000_001),
        "wide": (70_000, 0),
        "thumbs": (10_000, 300),
        **{f"notes/é{n % 7}/{n % 11}/{n % 13}/{n}": (3, 1 + n) for n in range(3000)},
    },
}
NGINX = """daemon off; master_process off; pid nginx.pid; events {{}}
http {{
  access_log off; keepalive_requests 100000; output_buffers 1 64k;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; scgi_temp_path .;
  uwsgi_temp_path .;
  server {{
    listen 127.0.0.1:{port} ssl; root {root}; ssl_certificate cert; ssl_certificate_key key;
    ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
  }}
}}"""


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout


def names(files):
    return [f"plate.{number:06}.exr" for number in range(files)]


def fill(folder, shape):
    files, size = shape
    folder.mkdir(parents=True, exist_ok=True)
    for name in names(files):
        with open(folder / name, "wb") as file:
            file.writelines(os.urandom(min(MIB, size - at)) for at in range(0, size, MIB))


def free_space(folder):
    """Keeps small files: ext4 can take ten times longer to create them after many were deleted."""
    run("find", folder, "-type", "f", "-size", "+1M", "-delete")
    run("sync", "-f", folder)


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as free:
        return free.getsockname()[1]


def make_certificate() -> None:
    """Writes `cert` and `key`, for a server on loopback."""
    key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key -out cert"
    subject = "-subj /CN=local -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(f"openssl req -x509 {key} {subject}".split(), check=True, capture_output=True)


def wait_for(what: str, ready: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 30
    while not ready():
        if time.monotonic() > deadline:
            sys.exit(f"{what} did not start")
        time.sleep(0.01)


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Bench:
    """One cluster in the working folder, and the figures of all runs so far."""

    def __init__(self, binary, inputs, figures, stack):
        self.binary, self.inputs, self.figures, self.stack = binary, inputs, figures, stack
        with self.timed("up"):
            self.start("admin", "up", "homes", "--peers", "1", "--agents", "2")

    def command(self, device, *words):
        return [self.binary, "--home", f"homes/{device}", *map(str, words)]

    def run(self, device, *words, label=None):
        with self.timed(label):
            return run(*self.command(device, *words))

    def json(self, device, *words, label=None):
        return json.loads(self.run(device, *words, "--json", label=label))

    def start(self, device, *words):
        """Starts a server, and gives its first line."""
        return self.spawn(self.command(device, *words)).stdout.readline().decode().strip()

    def spawn(self, command):
        process = self.stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        self.stack.callback(process.terminate)
        return process

    @contextmanager
    def timed(self, label):
        start = time.perf_counter()
        yield
        if label:
            self.figures[f"{label}, ms"].append(1000 * (time.perf_counter() - start))

    @contextmanager
    def syncs_beside(self, label):
        """Times small writes with a sync, such as a grantor makes, while something else goes on."""

        def sync():
            with open("synced", "wb", buffering=0) as file:
                while not done.wait(0.002):
                    start = time.perf_counter()
                    os.pwrite(file.fileno(), bytes(4 * KIB), 0)
                    os.fdatasync(file.fileno())
                    waits.append(1000 * (time.perf_counter() - start))

        done, waits = threading.Event(), []
        syncer = threading.Thread(target=sync)
        syncer.start()
        try:
            with self.timed(label):
                yield
        finally:
            done.set()
            syncer.join()
        self.figures[f"{label}: syncs beside it, p99 ms"].append(
            sorted(waits)[len(waits) * 99 // 100]
        )
        self.figures[f"{label}: syncs beside it, longest ms"].append(max(waits))

    def node(self, name: str) -> dict:
        nodes = json.loads(Path("homes/cluster.json").read_text())["nodes"]
        return next(each for each in nodes if each["name"] == name)

    def memory(self, label, node):
        pid = self.node(node)["pid"]
        peak = Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]
        self.figures[f"{label}, peak MiB"].append(int(peak) / KIB)

    def input(self, name):
        top, done = self.inputs / name, self.inputs / f"{name}.done"
        if not done.exists():
            with ProcessPoolExecutor() as pool:
                list(pool.map(fill, [top / each for each in INPUTS[name]], INPUTS[name].values()))
            run("sync", "-f", top)
            done.touch()
        return top

    def share(self, folder, label=None):
        return self.json("admin", "share", folder, "--name", folder.name, label=label)

    def grant(self, share, *words, label=None):
        """Its reader finds nothing in the device's cache."""
        for block in Path("homes/agent-1/cache/blocks").glob("?" * 32):
            block.unlink(missing_ok=True)
        words = ["grant", share, "--to", "agent-1", *(words or ["--reads", "10m"])]
        return self.json("admin", *words, label=label)[0]["id"]

    def nginx(self, root):
        """Gives its URL."""
        make_certificate()
        port = free_port()
        Path("nginx.conf").write_text(NGINX.format(port=port, root=root))
        self.spawn(["nginx", "-p", os.getcwd(), "-e", "stderr", "-c", "nginx.conf"])
        wait_for("nginx", Path("nginx.pid").exists)
        return f"https://127.0.0.1:{port}/"

    def rsync(self, root: Path) -> str:
        """Starts a daemon, which encrypts nothing, and gives its URL."""
        port = free_port()
        user = f"uid = {os.getuid()}\ngid = {os.getgid()}\n" if os.getuid() == 0 else ""
        module = (
            f"use chroot = no\nreverse lookup = no\nlog file = /dev/null\n[root]\npath = {root}"
        )
        Path("rsyncd.conf").write_text(f"{user}{module}\n")
        listen = ["--address=127.0.0.1", f"--port={port}", "--config=rsyncd.conf"]
        self.spawn(["rsync", "--daemon", "--no-detach", *listen])
        wait_for("rsync", lambda: is_listening(port))
        return f"rsync://127.0.0.1:{port}/root/"

    def rclone(self, root: Path) -> list[str]:
        """Starts a WebDAV server with TLS, and gives the command that reads it as `:webdav:`."""
        make_certificate()
        port, rclone = free_port(), ["rclone", "--quiet", "--config", os.devnull]
        listen = ["--addr", f"127.0.0.1:{port}", "--cert", "cert", "--key", "key"]
        self.spawn([*rclone, "serve", "webdav", root, "--read-only", *listen])
        wait_for("rclone", lambda: is_listening(port))
        server = ["--webdav-url", f"https://127.0.0.1:{port}", "--webdav-vendor", "rclone"]
        return [*rclone, *server, "--ca-cert", "cert", "--webdav-pacer-min-sleep", "0"]

    def copied(self, label, source, *command):
        """Times a command that copies the folder `source` into `out`."""
        before = resource.getrusage(resource.RUSAGE_CHILDREN)
        with self.timed(label):
            run(*command)
        after = resource.getrusage(resource.RUSAGE_CHILDREN)
        seconds = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
        self.figures[f"{label}, processor ms"].append(1000 * seconds)
        run("diff", "-r", "-x", ".countdown", source, Path("out", source.name))
        free_space("out")
        os.rename("out", tempfile.mkdtemp(dir="."))


def transfer(bench, name="reel"):
    """`get` and the gateway beside curl from nginx. Only `get` verifies and syncs."""
    reel = bench.input(name)
    bench.share(reel)
    nginx = bench.nginx(reel)
    for folder in [folder for folder in INPUTS[name] if folder != "many"]:
        gateway = bench.start("agent-1", "gateway", bench.grant(name))
        files = f"{folder}/plate.[000000-{REEL[folder][0] - 1:06}].exr"
        curl = ["curl", "-fsS", "--noproxy", "*", "--cacert", "cert", "--create-dirs"]
        curl += ["-o", f"out/{folder}/plate.#1.exr"]
        get = bench.command("agent-1", "get", bench.grant(name), "out", "--path", folder)
        bench.copied(f"{folder}: nginx", reel / folder, *curl, nginx + files)
        bench.copied(f"{folder}: get", reel / folder, *get)
        bench.copied(f"{folder}: gateway", reel / folder, *curl, gateway + files)
    if "many" not in INPUTS[name]:
        return
    listed = bench.run("agent-1", "ls", bench.grant("reel"), "many", label="many: ls")
    assert listed.decode().split() == names(100_000)
    with bench.timed("many: gateway"):
        listed = run("curl", "-fsS", "--noproxy", "*", f"{gateway}many?list")
    assert listed.count(b"plate.") == 100_000


def small(bench):
    """The 2,000 small files of `transfer` alone."""
    transfer(bench, "small")


def copiers(bench: Bench) -> None:
    """`get` and the mount beside rsync and rclone, in turn. Only `get` and `--fsync` sync."""
    shot = bench.input("shot")
    bench.share(shot, "shot: share")
    rsync, rclone = bench.rsync(shot), bench.rclone(shot)
    for folder in INPUTS["shot"]:
        source = shot / folder
        get = ["get", bench.grant("shot"), "out", "--path", folder, "--delete"]
        commands = {
            "get": bench.command("agent-1", *get),
            "rsync": ["rsync", "-a", "--delete", rsync + folder, "out"],
            "rsync --fsync": ["rsync", "-a", "--delete", "--fsync", rsync + folder, "out"],
            "rclone": [*rclone, "sync", f":webdav:{folder}", f"out/{folder}"],
        }
        for tool, command in commands.items():
            with bench.timed(f"{folder}: {tool}"):
                run(*command)
            bench.copied(f"{folder}: {tool}, nothing new", source, *command)

        copy = ["sh", "-c", f"mkdir out && cp -r mnt/{folder} out"]
        bench.run("agent-1", "mount", bench.grant("shot"), "mnt")
        try:
            bench.copied(f"{folder}: mount", source, *copy)
        finally:
            bench.run("agent-1", "unmount", "mnt")
        os.makedirs("mnt", exist_ok=True)
        mount = bench.spawn([*rclone, "mount", "--read-only", ":webdav:", "mnt"])
        try:
            wait_for("rclone's mount", lambda: os.path.ismount("mnt"))
            bench.copied(f"{folder}: rclone mount", source, *copy)
        finally:
            mount.terminate()
            mount.wait()


def disk(bench):
    """What downloads, a mirror's copy and a prune do to the syncs of a grantor on the same disk."""
    reel = bench.input("reel")
    bench.share(reel)
    with bench.syncs_beside("idle"):
        time.sleep(1)
    for folder in ["small", "frames", "movie"]:
        cap = bench.grant("reel")
        with bench.syncs_beside(f"{folder}: get"):
            bench.run("agent-1", "get", cap, "out", "--path", folder)
        run("diff", "-r", "-x", ".countdown", reel / folder, f"out/{folder}")
    free_space("out")
    with bench.syncs_beside("frames: mirror add"):
        bench.run("admin", "mirror", "add", "reel", "--to", "peer-1", "--path", "frames")
    bench.run("peer-1", "mirror", "export", "reel", "exported", "--path", "frames")
    run("diff", "-r", "-x", ".countdown", reel / "frames", "exported/frames")
    free_space("exported")
    run("cp", "-al", bench.input("rushes"), "rushes")
    bench.share(Path("rushes"))
    with bench.syncs_beside("4 GiB: mirror add"):
        bench.run("admin", "mirror", "add", "rushes", "--to", "peer-1")
    for file in list(Path("rushes").glob("*/*.exr")):
        file.unlink()
        file.write_bytes(os.urandom(100))
    bench.run("admin", "share", "rushes", "--name", "rushes", "--wait")
    with bench.syncs_beside("4 GiB: prune"):
        bench.run("admin", "prune", "rushes", "--keep", "1")
        large = ["find", "homes/peer-1/mirrors/rushes", "-size", "+100M"]
        wait_for("the prune", lambda: not subprocess.run(large, capture_output=True).stdout)
        # The disk hears of freed blocks only at the file system's next commit.
        run("sync", "-f", ".")
        time.sleep(1)


def tools(bench):
    """The mount and Python, read in pieces of 128 KiB."""
    from countdown import CountdownFileSystem

    def work(label, open_file, listing, top, folder):
        files, size = REEL[folder]
        if folder == "many":
            with bench.timed(f"many: {label}"):
                listed = listing(f"{top}/many")
            assert sorted(os.path.basename(path) for path in listed) == names(files)
            return
        read = []
        with bench.timed(f"{folder}: {label}"):
            for name in names(files):
                with open_file(f"{top}/{folder}/{name}", "rb") as file:
                    read.append([piece[:64] for piece in iter(lambda: file.read(128 * KIB), b"")])
        for name, starts in zip(names(files), read, strict=True):
            with open(reel / folder / name, "rb") as file:
                places = range(0, size, 128 * KIB)
                assert starts == [os.pread(file.fileno(), 64, at) for at in places]

    reel = bench.input("reel")
    bench.share(reel)
    for folder in REEL:
        bench.run("agent-1", "mount", bench.grant("reel"), "mnt")
        try:
            work("mount", open, os.listdir, "mnt", folder)
        finally:
            bench.run("agent-1", "unmount", "mnt")
        # fsspec reuses an instance that has the same arguments, such as an earlier run's.
        fs = CountdownFileSystem(os.path.abspath("homes/agent-1"), bench.binary)
        work("python", fs.open, lambda path, fs=fs: fs.ls(path, False), bench.grant("reel"), folder)
        fs.close()


def share(bench):
    """Four files of 1 GiB."""
    rushes = bench.input("rushes")
    bench.memory("idle peer", "peer-1")
    files = sorted(rushes.glob("*/*"))
    run("b3sum", *files)
    with bench.timed("4 GiB: b3sum"):
        hashes = run("b3sum", "--no-names", *files).decode().split()
    bench.share(rushes, "4 GiB: share")
    cap = bench.grant("rushes")
    assert [bench.json("agent-1", "ls", cap, f.parent.name)[0]["hash"] for f in files] == hashes


def mirror(bench):
    fill(Path("note"), (1, 100))
    bench.share(Path("note"))
    time.sleep(0.5)  # A peer rests after each round of orders.
    bench.run("admin", "mirror", "add", "note", "--to", "peer-1", label="1 file: mirror add")
    for name, label in [("rushes", "4 GiB"), ("stills", "50,000 files")]:
        folder = bench.input(name)
        bench.share(folder)
        bench.run("admin", "mirror", "add", name, "--to", "peer-1", label=f"{label}: mirror add")
        bench.run("peer-1", "mirror", "export", name, f"exported-{name}")
        run("diff", "-r", "-x", ".countdown", folder, f"exported-{name}")
        free_space(f"exported-{name}")
    bench.memory("mirror", "peer-1")


def everyday(bench: Bench) -> None:
    """The commonest commands, once each, and a grantor's restart. It needs no other tool."""

    def is_at_work() -> bool:
        grantors = bench.json("admin", "status")["grantors"]
        return all(it["state"] in ("leader", "follower") for it in grantors)

    shot = bench.input("shot")
    bench.share(shot, "share")
    bench.share(shot, "share again")
    bench.run("admin", "mirror", "add", "shot", "--to", "peer-1", label="mirror add")
    cap = bench.grant("shot", label="grant")
    for folder in INPUTS["shot"]:
        get = bench.command("agent-1", "get", cap, "out", "--path", folder)
        bench.copied(f"{folder}: get", shot / folder, *get)
    bench.run("admin", "revoke", cap, "--wait", label="revoke --wait")
    grantor = bench.node("grantor-1")
    os.kill(grantor["pid"], signal.SIGKILL)
    wait_for("the grantor's end", lambda: not is_at_work())
    with bench.timed("a grantor's restart"):
        bench.spawn(grantor["command"])
        wait_for("the grantor", is_at_work)


def million(bench):
    """1,000 folders of 1,000 files."""
    top = bench.input("million")
    assert bench.share(top, "1 M: share")["files"] == 1_000_000
    assert bench.share(top, "1 M: share again")["hashed_bytes"] == 0
    cap, path = bench.grant("million", label="1 M: grant"), "sq31/sh07/plate.000613.exr"
    read = bench.run("agent-1", "cat", cap, path, label="1 M: first cat")
    assert read == (top / path).read_bytes()
    dry = ["--to", "agent-1", "--dry-run"]
    plan = bench.json("admin", "grant", "million", *dry, label="1 M: grant --dry-run")
    assert (plan["files"], plan["reads_per_pass"]) == (1_000_000, 1_001_041)
    shot = bench.grant("million", "--passes", 1, "--path", "sq02/sh03", label="1 M: grant a shot")
    bench.copied("1 M: get it", top / "sq02/sh03", "sh", "-c", '"$@" && mv out/sq02/sh03 out', "sh",
                 *bench.command("agent-1", "get", shot, "out"))  # fmt: skip
    assert bench.json("agent-1", "delegate", cap, *dry, label="1 M: delegate --dry-run") == plan
    bench.memory("1 M: peer", "admin")


def sparse(bench):
    """One file of 100 GB."""
    folder, at = Path("sparse"), 77_777_777_777
    folder.mkdir()
    with open(folder / "scan", "wb") as file:
        file.truncate(10**11)
        os.pwrite(file.fileno(), b"marker", at)
    assert bench.share(folder, "100 GB: share")["bytes"] == 10**11
    cat = ["cat", bench.grant("sparse"), "scan", "--offset", at - 1, "--length", 8]
    assert bench.run("agent-1", *cat, label="100 GB: first cat") == b"\0marker\0"
    bench.memory("100 GB: peer", "admin")


def ledger(bench):
    """One small file, under 1 capability and then under 110,000 of 10,000 devices."""

    def inspect(size, below, held):
        read = bench.run("agent-1", "cat", cap, *names(1), label=f"{size}: cat")
        assert read == Path("note", *names(1)).read_bytes()
        assert bench.json("admin", "status", label=f"{size}: status")["majority"]
        assert bench.run("admin", "tree", cap, label=f"{size}: tree").count(b" live ") == 1 + below
        assert bench.run("admin", "audit", label=f"{size}: audit").count(b" delegated ") == below
        assert bench.run("agent-2", "caps", label=f"{size}: caps").count(b" live ") == held

    def admit(name):
        invitation = bench.run("admin", "invite", name)
        join = bench.command(name, "join")
        subprocess.run(join, input=invitation, check=True, capture_output=True)

    def pass_on(name, parent):
        bench.run(name, "delegate", parent, "--to", "agent-2", "--reads", 1)

    fill(Path("note"), (1, 100))
    bench.share(Path("note"), "1 file: share")
    cap = bench.grant("note", "--reads", "100m", "--leaves", "200k", label="1 file: grant")
    inspect("1 cap", 0, 0)
    holders = [f"node-{number}" for number in range(10_000)]
    Path("holders").write_text("\n".join(holders))
    delegate = ["delegate", cap, "--to-from", "holders", "--reads", 9]
    with ThreadPoolExecutor(os.cpu_count()) as pool:
        with bench.timed("10k: invite and join"):
            list(pool.map(admit, holders))
        for _ in range(10):
            ids = bench.run("agent-1", *delegate, label="10k: delegate").decode().split()
        list(pool.map(pass_on, holders, ids))
    inspect("110k caps", 110_000, 10_000)
    bench.run("admin", "revoke", cap, "--wait", label="110k caps: revoke --wait")
    assert bench.json("agent-2", "caps") == []


def archive(bench):
    """Tiny files, in one folder and in thousands, through `get` and the mount."""

    @contextmanager
    def mounted():
        bench.run("agent-1", "mount", bench.grant("archive"), "mnt", label="mount")
        try:
            yield
        finally:
            bench.run("agent-1", "unmount", "mnt", label="unmount")

    top = bench.input("archive")
    bench.share(top, "archive: share")
    for folder in ["thumbs", "notes"]:
        get = bench.command("agent-1", "get", bench.grant("archive"), "out", "--path", folder)
        bench.copied(f"{folder}: get", top / folder, *get)
        for readers in [1, 8]:
            # The folders come first, as copies that run at once would race to make them.
            make = f"find {folder} -type d | (cd ../out && xargs mkdir -p)"
            copy = f"find {folder} -type f | xargs -P{readers} -n500 cp --parents -t ../out"
            copy = f"mkdir out && cd mnt && {make} && {copy}"
            with mounted():
                bench.copied(f"{folder}: mount, {readers} at once", top / folder, "sh", "-c", copy)
    with mounted(), bench.timed("wide: du of the mount"):
        assert run("du", "--inodes", "mnt/wide").split()[0] == b"70001"


def library(bench):
    """The Rust library's calls. Build the example `time-calls` first."""
    top = bench.input("archive")
    bench.share(top)
    example = Path(bench.binary).parent / "examples/time-calls"
    for line in run(example, "homes", top).decode().splitlines():
        label, milliseconds = line.split("\t")
        bench.figures[f"{label}, ms"].append(float(milliseconds))


ALL = [
    transfer,
    small,
    copiers,
    disk,
    tools,
    share,
    mirror,
    everyday,
    million,
    sparse,
    ledger,
    archive,
    library,
]
SUITES = {suite.__name__: suite for suite in ALL}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("suites", nargs="*", help=f"of {', '.join(SUITES)}; by default all")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--inputs", type=os.path.abspath, help="keep the made-up inputs here")
    options = parser.parse_args()
    os.environ["COUNTDOWN_END_WITH_PARENT"] = "1"
    figures = defaultdict(list)
    with tempfile.TemporaryDirectory() as scratch:
        inputs = Path(options.inputs or scratch)
        for suite in [SUITES[name] for name in options.suites or SUITES]:
            for _ in range(options.runs):
                print(suite.__name__, file=sys.stderr)
                os.chdir(tempfile.mkdtemp(dir=scratch))
                os.environ["COUNTDOWN_RUNTIME_DIR"] = os.path.abspath("runtime")
                with ExitStack() as stack:
                    suite(Bench(options.binary, inputs, figures, stack))
                free_space(".")
    for label, runs in figures.items():
        digits = 1 if max(runs) < 20 else 0
        middle, least, most = (f"{f(runs):.{digits}f}" for f in [statistics.median, min, max])
        print(label, middle + (f" ({least} to {most})" if len(runs) > 1 else ""))


if __name__ == "__main__":
    main()
