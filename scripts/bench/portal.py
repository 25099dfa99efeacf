#!/usr/bin/env python3
"""Times one core of a portal beside one nginx worker, both over TLS on loopback.

    python3 scripts/bench portal target/release/countdown rate --cores 0-5
    python3 scripts/bench portal target/release/countdown viewers --cores 0-11
    python3 scripts/bench portal target/release/countdown passes --cores 0-5

`rate` downloads a movie with 1 and with 4 curls. `viewers` has Chromium start a movie while 200
others stream it, and then has 200 start at one instant. `passes` counts what Chromium spends on a
movie. The server gets the first core, and the grantors, the peer and the viewers get the rest.
It needs chromedriver, curl, ffmpeg, nginx, openssl and taskset.
"""

import argparse
import asyncio
import base64
import contextlib
import filecmp
import hashlib
import json
import multiprocessing
import os
import random
import re
import ssl
import subprocess
import tempfile
import time
import urllib.parse
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from nginx import nginx

MIB = 1 << 20
VIEWERS, VIEWER_MBIT, VIEWER_PROCESSES = 200, 8, 8
# Where a viewer goes, as parts of the movie, before it plays on to the end.
SEEKS = {
    "none": [],
    "skips": [0.25, 0.5, 0.4, 0.75],
    "looks around first": [0.67, 0.33, 0.83, 0],
    "12 seeks first": [*(step * 0.38 % 0.9 for step in range(1, 13)), 0],
}
# Otherwise nginx fills each viewer's socket buffers before it turns to the next.
PACED = "location /paced/ { alias files/; limit_rate_after 256k; limit_rate 2m; }"
PLAY = """const [seeks, done] = arguments, clicked = performance.now();
document.querySelector(".open").click();
const video = document.querySelector("video");
const next = (event) => new Promise((fired) => video.addEventListener(event, fired));
video.addEventListener("error", () => done(null));
(async () => {
  await next("playing");
  if (!seeks) return done(performance.now() - clicked);
  for (const part of seeks) {
    await new Promise((passed) => setTimeout(passed, 1000));
    video.currentTime = part * video.duration;
    await next("seeked");
  }
  video.playbackRate = 16;
  done(await next("ended") && 0);
})();"""


def run(line: str) -> str:
    return subprocess.run(line.split(), check=True, stdout=subprocess.PIPE, text=True).stdout


@contextlib.contextmanager
def started(line: str, ready: str) -> Iterator[tuple[int, str]]:
    """Runs a server. Gives its id, and what `ready` matched in its output."""
    with subprocess.Popen(line.split(), stdout=subprocess.PIPE, text=True) as process:
        try:
            matches = (re.search(ready, printed) for printed in process.stdout)
            yield process.pid, next(filter(None, matches))[1]
        finally:
            process.terminate()


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().split(")")[-1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Studio:
    """A local cluster that shares `files`, its portal, and an nginx on the same folder."""

    def __init__(self, stack: contextlib.ExitStack, binary: Path, cores: list[int]) -> None:
        self.admin = f"{binary} --json --home homes/admin"
        key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key -out cert"
        run(f"openssl req -x509 {key} -subj /CN=local -addext subjectAltName=IP:127.0.0.1")
        Path("files").mkdir()
        core = ",".join(map(str, cores))
        stack.enter_context(started(f"{binary} up homes --peers 0", "(ready)"))
        portal = f"{binary} --home homes/agent-1 portal --listen 127.0.0.1:0 --cert cert --key key"
        self.portal, _ = stack.enter_context(started(f"taskset -c {core} {portal}", "(https)"))
        workers = f"worker_processes {len(cores)};"
        port, master = stack.enter_context(
            nginx("nginx", core, workers, "output_buffers 1 256k;", PACED)
        )
        self.nginx_url, self.workers = f"https://127.0.0.1:{port}/", f"{master}/task/{master}"

    def share_movie(self, mbit: int, seconds: int) -> int:
        rate = f"-b:v {mbit}M -maxrate {mbit}M -bufsize {mbit * 100}k -x264-params nal-hrd=cbr"
        ffmpeg, picture = "ffmpeg -y -v error", "-f lavfi -i testsrc2=s=640x360:r=24:d=1"
        run(f"{ffmpeg} {picture} -c:v libx264 -preset ultrafast {rate} second.mkv")
        run(f"{ffmpeg} -stream_loop {seconds - 1} -i second.mkv -c copy files/movie.mp4")
        run(f"{self.admin} share files --name show")
        return Path("files/movie.mp4").stat().st_size

    def link(self, passes: int) -> dict[str, Any]:
        return json.loads(run(f"{self.admin} link show --portal agent-1 --passes {passes}"))

    def servers(self) -> list[tuple[str, int, str]]:
        """Each one's name, process, and URL of the movie."""
        worker = int(Path(f"/proc/{self.workers}/children").read_text().split()[0])
        return [
            ("nginx", worker, self.nginx_url + "movie.mp4"),
            ("portal", self.portal, self.link(10_000)["url"] + "movie.mp4"),
        ]


class Chromium:
    def __init__(self, stack: contextlib.ExitStack) -> None:
        # It picks a port that is free in IPv6, and exits if that is taken in IPv4.
        port, ready = "", r"(?:fully on port |port not available)(\d*)"
        while not port:
            _, port = stack.enter_context(started("chromedriver --port=0", ready))
        self.url = f"http://127.0.0.1:{port}/session"
        args = ["--headless", "--no-sandbox", "--autoplay-policy=no-user-gesture-required"]
        args += ["--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"]
        # It caches nothing from a server whose certificate it was only told to overlook.
        key = base64.b64decode(run("openssl pkey -in key -pubout").split("-----")[2])
        trusted = base64.b64encode(hashlib.sha256(key).digest()).decode()
        args += [f"--ignore-certificate-errors-spki-list={trusted}", "--user-data-dir=profile"]
        wanted = {"goog:chromeOptions": {"args": args}}
        self.url += "/" + self.call("", capabilities={"alwaysMatch": wanted})["sessionId"]
        stack.callback(self.call, "", "DELETE")
        self.call("/timeouts", script=200_000)

    def call(self, path: str, method: str = "POST", **body: Any) -> Any:
        request = urllib.request.Request(self.url + path, json.dumps(body).encode(), method=method)
        with urllib.request.urlopen(request) as reply:
            return json.load(reply)["value"]

    def play(self, url: str, seeks: list[float] | None) -> float:
        """Plays to the end, or without `seeks` gives the seconds from the click to playback."""
        self.call("/url", url=url)
        return self.call("/execute/async", script=PLAY, args=[seeks]) / 1000


def time_rate(studio: Studio, _: contextlib.ExitStack) -> None:
    size, curl = studio.share_movie(100, 40), "curl -fsS --cacert cert"
    servers = studio.servers()
    for _name, _pid, url in servers:
        run(f"{curl} {url} -o copy")
        assert filecmp.cmp("copy", "files/movie.mp4", shallow=False)
        os.remove("copy")
    for readers, repeats in [(1, 8), (4, 2)] * 3:
        for name, pid, url in servers:
            before, start = cpu_seconds(pid), time.monotonic()
            with ThreadPoolExecutor(readers) as pool:
                list(pool.map(run, [curl + f" {url} -o /dev/null" * repeats] * readers))
            seconds, busy = time.monotonic() - start, cpu_seconds(pid) - before
            rate = size * readers * repeats / seconds / 1e6
            print(f"{name:6} {readers} at once: {rate:5.0f} MB/s, core {busy / seconds:.0%} busy")


async def view(url: str, trust: ssl.SSLContext, start: float, end: float) -> float:
    """Streams the movie at its rate. Gives the wait for its index and its first quarter second."""
    parts, step = urllib.parse.urlsplit(url), VIEWER_MBIT * 1_000_000 // 8 // 4
    await asyncio.sleep(start - time.monotonic())
    reply, request = await asyncio.open_connection(parts.hostname, parts.port, ssl=trust)
    for wanted, length in [("-16384", 16384), ("0-", step)]:
        head = f"GET {parts.path} HTTP/1.1\r\nHost: local\r\nRange: bytes={wanted}\r\n\r\n"
        request.write(head.encode())
        assert (await reply.readuntil(b"\r\n\r\n")).startswith(b"HTTP/1.1 206")
        await reply.readexactly(length)
    began = due = time.monotonic()
    while (due := due + 0.25) < end:
        await asyncio.sleep(due - time.monotonic())
        await reply.readexactly(step)
    request.transport.abort()
    return began - start


def view_all(url: str, starts: list[float], end: float) -> list[float]:
    async def crowd() -> list[float]:
        trust = ssl.create_default_context(cafile="cert")
        # A machine's OpenSSL may prefer P-384, which costs far more than a browser's choice.
        trust.set_ecdh_curve("X25519")
        return await asyncio.gather(*(view(url, trust, start, end) for start in starts))

    return asyncio.run(crowd())


def spread(waits: list[float]) -> str:
    waits = sorted(wait * 1000 for wait in waits)
    return f"median {waits[len(waits) // 2]:.0f} ms, worst of {len(waits)} {waits[-1]:.0f} ms"


def time_viewers(studio: Studio, stack: contextlib.ExitStack) -> None:
    studio.share_movie(VIEWER_MBIT, 120)
    pool = stack.enter_context(multiprocessing.Pool(VIEWER_PROCESSES))
    browser = Chromium(stack)
    for arrivals, stay in [(5, 15), (0, 4)] * 3:
        servers = studio.servers()
        paced = ("nginx, paced", servers[0][1], studio.nginx_url + "paced/movie.mp4")
        for name, pid, url in [paced, *servers]:
            now = time.monotonic() + 1
            starts = [now + random.uniform(0, arrivals) for _ in range(VIEWERS)]
            shares = [starts[first::VIEWER_PROCESSES] for first in range(VIEWER_PROCESSES)]
            crowd = pool.starmap_async(view_all, [(url, share, now + stay) for share in shares])
            if name == "portal" and arrivals:
                time.sleep(1 + arrivals)
                waits = []
                while time.monotonic() < now + stay - 1:
                    waits.append(browser.play(url.removesuffix("movie.mp4"), None))
                browser.call("/url", url="about:blank")
                print(f"Chromium, from click to playback beside {VIEWERS}: {spread(waits)}")
            waits = sum(crowd.get(), [])
            peak = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1])
            print(f"{name:6} {VIEWERS} start in {arrivals} s: {spread(waits)}; {peak >> 10} MiB")


def count_passes(studio: Studio, stack: contextlib.ExitStack) -> None:
    browser = Chromium(stack)
    for mbit, seconds in [(4, 10), (8, 30), (16, 60), (50, 40), (10, 300)]:
        size = studio.share_movie(mbit, seconds)
        spent = {}
        for name, seeks in SEEKS.items():
            link = studio.link(10)
            browser.play(link["url"], seeks)
            run(f"{studio.admin} revoke {link['id']} --wait")
            spent[name] = json.loads(run(f"{studio.admin} show {link['id']}"))["served"]
        one_pass = studio.link(1)["granted"]
        print(f"{size / MIB:3.0f} MiB at {mbit:2} Mbit/s: --passes 1 is {one_pass}; spent {spent}")


def main() -> None:
    trials = {"rate": time_rate, "viewers": time_viewers, "passes": count_passes}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=lambda path: Path(path).resolve())
    parser.add_argument("trial", choices=trials)
    parser.add_argument("--cores", required=True, help="such as 0-5")
    parser.add_argument("--server-cores", type=int, default=1, help="how many of them, for viewers")
    options = parser.parse_args()
    run(f"taskset -pc {options.cores} {os.getpid()}")
    servers = sorted(os.sched_getaffinity(0))[: options.server_cores]
    os.sched_setaffinity(0, os.sched_getaffinity(0) - set(servers))
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        os.chdir(folder)
        os.environ.update(COUNTDOWN_RUNTIME_DIR=f"{folder}/runtime", no_proxy="*")
        trials[options.trial](Studio(stack, options.binary, servers), stack)


if __name__ == "__main__":
    main()
