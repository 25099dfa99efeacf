#!/usr/bin/env python3
"""Times a small file at a new peer through the library, the mount, the gateway and Python.

    cargo build --release --bins && cargo build --release -p countdown-client --example time-reads
    python3 scripts/bench first-reads target/release/countdown

Each shot is on one peer only. A reader that is already running turns to one shot after another.
Its first file there needs a connection and a refill, and its second shows what the interface costs.
The readers take turns at every shot, each under its own capability. Every answer is checked.
"""

import argparse
import json
import os
import random
import signal
import socket
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack, contextmanager
from pathlib import Path
from urllib.parse import urlsplit

from countdown import CountdownFileSystem

FILE_BYTES = 4096
# Not numbered, so that the mount does not take them for frames and read ahead.
FILES = {"a new peer": "first.json", "the same peer": "second.json"}


def command(binary, device, *words):
    return [binary, "--home", f"homes/{device}", *map(str, words)]


def run(*words):
    return subprocess.run(command(*words), check=True, stdout=subprocess.PIPE, text=True).stdout


@contextmanager
def started(words):
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as child:
        try:
            yield child
        finally:
            child.terminate()


def timed(read):
    def wrapper(path):
        start = time.perf_counter()
        content = read(path)
        return 1000 * (time.perf_counter() - start), content

    return wrapper


@contextmanager
def library(binary, cap):
    with started([Path(binary).parent / "examples/time-reads", "homes/agent-1", cap]) as child:

        def read(path):
            print(path, file=child.stdin, flush=True)
            wait, content = child.stdout.readline().split()
            return float(wait), bytes.fromhex(content)

        yield read


@contextmanager
def mount(binary, cap, folder="mnt"):
    run(binary, "agent-1", "mount", cap, folder)
    try:
        yield timed(lambda path: Path(folder, path).read_bytes())
    finally:
        run(binary, "agent-1", "unmount", folder)


@contextmanager
def listed_mount(binary, cap):
    """It knows that the shots are folders, and so does not ask a peer on the way to a file."""
    with mount(binary, cap, "listed") as read:
        os.listdir("listed")
        yield read


@contextmanager
def gateway(binary, cap):
    """With a bare socket, so that no HTTP library is timed."""
    with started(command(binary, "agent-1", "gateway", cap)) as child:
        url = urlsplit(child.stdout.readline().strip())

        def read(path):
            link.sendall(f"GET {url.path}{path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
            reply = link.recv(1 << 16)
            assert reply.startswith(b"HTTP/1.1 200"), reply
            while len(body := reply.partition(b"\r\n\r\n")[2]) < FILE_BYTES:
                reply += link.recv(1 << 16)
            return body

        with socket.create_connection((url.hostname, url.port)) as link:
            yield timed(read)


@contextmanager
def python(binary, cap):
    def read(path):
        with fs.open(f"{cap}/{path}") as file:
            return file.read()

    fs = CountdownFileSystem(os.path.abspath("homes/agent-1"), binary)
    try:
        yield timed(read)
    finally:
        fs.close()


def set_up(binary, shots):
    for shot in shots:
        Path("reel", shot).mkdir(parents=True)
        for name in FILES.values():
            Path("reel", shot, name).write_bytes(os.urandom(FILE_BYTES))
    run(binary, "admin", "share", "reel", "--name", "reel")
    for number, shot in enumerate(shots, 1):
        run(binary, "admin", "mirror", "add", "reel", "--to", f"peer-{number}", "--path", shot)
    # The owner has every shot.
    nodes = json.loads(Path("homes/cluster.json").read_text())["nodes"]
    os.kill(next(node["pid"] for node in nodes if node["name"] == "admin"), signal.SIGTERM)
    time.sleep(1)


def one_round(binary, shots, waits):
    with ExitStack() as stack:
        readers = []
        for kind in [library, mount, listed_mount, gateway, python]:
            cap = run(binary, "admin", "grant", "reel", "--to", "agent-1", "--reads", "1k").strip()
            readers.append((kind.__name__, stack.enter_context(kind(binary, cap))))
        for shot in shots:
            random.shuffle(readers)
            for name, read in readers:
                time.sleep(0.01)
                for case, file in FILES.items():
                    wait, content = read(f"{shot}/{file}")
                    assert content == Path("reel", shot, file).read_bytes()
                    # The first shot only starts each reader.
                    if shot != shots[0]:
                        waits[case][name].append(wait)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("--peers", type=int, default=16)
    parser.add_argument("--rounds", type=int, default=10)
    options = parser.parse_args()
    binary, shots = options.binary, [f"sh{number:03}" for number in range(options.peers)]
    waits = defaultdict(lambda: defaultdict(list))
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        os.environ.update(COUNTDOWN_END_WITH_PARENT="1", COUNTDOWN_RUNTIME_DIR=f"{scratch}/runtime")
        with started([binary, "up", "homes", "--peers", str(options.peers)]) as up:
            assert up.stdout.readline() == "ready\n"
            set_up(binary, shots)
            for _ in range(options.rounds):
                one_round(binary, shots, waits)
    for case, by_reader in waits.items():
        floor = statistics.median(by_reader["library"])
        for name, each in sorted(by_reader.items()):
            median, p90 = statistics.median(each), statistics.quantiles(each, n=10)[-1]
            print(f"{case}, {name}: median {median:.2f} ms ({median - floor:+.2f}), p90 {p90:.2f}")


if __name__ == "__main__":
    main()
