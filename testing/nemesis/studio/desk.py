"""The recorder: real commands and HTTP requests, each noted with when it was sent and what came back."""

import http.client
import itertools
import json
import os
import random
import subprocess
import threading
import time
import zlib
from urllib.parse import urlsplit

from world import IP, now

MIB = 1 << 20
PORTAL = "v0"
RECEIVERS = {"a": "p1", "b": "p4"}  # Each takes one folder of the share "out".
COPIES = ["p2", "p6"]
TILES = 3000


def tile(number):
    """The name and the bytes of a file of the share "tiles". The names form no sequence, so nothing reads ahead."""
    dice = random.Random(f"tile/{number}")
    return "t/" + "".join(dice.choices("abcdefghijklmnopqrstuvwxyz", k=12)), dice.randbytes(200)


def mark(data):
    return [len(data), zlib.crc32(data)]


class Desk:
    def __init__(self, world):
        self.w, self.over, self.serial = world, threading.Event(), itertools.count(1)
        self.file, self.lock = open(world.out / "studio.jsonl", "w"), threading.Lock()
        self.homes, self.ips = {}, {}  # Of the devices that join during the run.

    def note(self, kind, **fields):
        row = {"kind": kind, "done": now(), **fields}
        with self.lock:
            self.file.write(json.dumps(row) + "\n")
        return row

    def spawn(self, by, *args, **streams):
        streams = {
            "stdin": subprocess.PIPE,
            "stdout": subprocess.PIPE,
            "stderr": subprocess.PIPE,
        } | streams
        line = [self.w.binary, "--json", "--home", self.homes.get(by) or self.w.homes[by], *args]
        is_host = by in self.w.homes and by[0] == "p"
        line = (
            ["ip", "netns", "exec", self.w.ns(by), *line]
            if is_host
            else [*line, "--dial-from", self.ips.get(by) or IP[by]]
        )
        env = os.environ | {
            "COUNTDOWN_RUNTIME_DIR": str(self.w.runtime(by)),
            "TOKIO_WORKER_THREADS": "2",
        }
        self.w.children.append(
            process := subprocess.Popen(list(map(str, line)), env=env, **streams)
        )
        return process

    def run(self, kind, by, *args, text=None, kill_after=None, **fields):
        """A command that is still running after 75 s is killed, and noted as hung."""
        sent, process, hung = now(), self.spawn(by, *args), False
        try:
            out, err = process.communicate(text and text.encode(), timeout=kill_after or 75)
        except subprocess.TimeoutExpired:
            process.kill()
            (out, err), hung = process.communicate(), not kill_after
        lines = out.splitlines()
        value = (
            mark(out)
            if args[0] == "cat"
            else json.loads(lines[-1])
            if lines and process.returncode >= 0
            else None
        )
        return self.note(
            kind,
            by=by,
            args=list(map(str, args)),
            sent=sent,
            code=process.returncode,
            hung=hung,
            value=value,
            err=err.decode(errors="replace")[-500:],
            **fields,
        )

    def insist(self, *args, tries=40, **fields):
        """Repeats a command for as long as it exits with 6."""
        for _ in range(tries):
            if (row := self.run(*args, **fields))["code"] != 6:
                break
            time.sleep(0.3)
        return row

    def must(self, by, *args):
        row = self.insist("set_up", by, *args)
        if row["code"]:
            raise RuntimeError(f"{by} {args}: {row['err']}")
        return row["value"]


class Browser:
    """One connection, which is made again after a failure."""

    def __init__(self, url):
        self.url, self.connection = urlsplit(url), None

    def get(self, path, headers={}, pause=0, most=None):
        """Takes the body in pieces, with a `pause` after each, and hangs up after `most` bytes."""
        row, body = {"sent": now(), "status": None, "whole": False, "hung_up": False}, bytearray()
        try:
            self.connection = self.connection or http.client.HTTPConnection(
                self.url.netloc, timeout=70
            )
            self.connection.request("GET", self.url.path + path, headers=headers)
            reply = self.connection.getresponse()
            row.update(
                status=reply.status,
                length=reply.length,
                etag=reply.getheader("etag"),
                range=reply.getheader("content-range"),
                outcome=reply.getheader("countdown-outcome"),
            )
            while piece := reply.read1(1 << 17):
                body += piece
                if most and len(body) >= most and len(body) != row["length"]:
                    row["hung_up"] = True
                    break
                pause and time.sleep(pause)
            row["whole"] = len(body) == row["length"]
            reply.close()
        except (OSError, http.client.HTTPException) as error:
            row["error"] = repr(error)
        if not row["whole"]:
            self.close()
        return row, bytes(body)

    def close(self):
        self.connection and self.connection.close()
        self.connection = None
