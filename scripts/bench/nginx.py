#!/usr/bin/env python3
"""Times one nginx worker, as `countdown-lab bench serve --depth 1` times a peer.

    python3 scripts/bench nginx FOLDER --size 4096 --server-core 0 --cores 1-7 [--threads 32]
    python3 scripts/bench nginx FOLDER --typical --cache-mib 2048 --server-core 0 --cores 1-7

FOLDER gets files of 2 MiB, which later runs reuse. wrk reads random ranges of them over TLS 1.3 on
256 connections. There are 2,048 files, kept out of the page cache. With --cache-mib there are 512,
and the worker is a `proxy_cache` with `slice` in front of a second nginx, also over TLS.
It needs nginx, openssl, taskset and wrk.
"""

import argparse
import contextlib
import os
import pwd
import re
import shutil
import socket
import ssl
import subprocess
import threading
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

COLD_FILES, MIRRORED_FILES, FILE_BYTES, CONNECTIONS = 2048, 512, 2 << 20, 256
NGINX = """daemon off; user {user}; pid {name}.pid; worker_rlimit_nofile 20000; {main}
events {{ worker_connections 4096; }}
http {{
  access_log off; keepalive_requests 100000000; open_file_cache max=17000; {http}
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .;
  scgi_temp_path .; uwsgi_temp_path .;
  server {{
    listen 127.0.0.1:{port} ssl backlog=1024; root files; {server}
    ssl_certificate cert; ssl_certificate_key key;
    ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
  }}
}}"""
CACHE = """proxy_cache_path cache levels=1:2 keys_zone=slices:32m max_size={mib}m
    inactive={inactive} use_temp_path=off manager_files=100000 manager_sleep=1ms;
  upstream source {{ server 127.0.0.1:{port}; keepalive 512; keepalive_requests 100000000; }}"""
PROXY = """location / {{
      slice {slice}; proxy_cache slices; proxy_cache_valid 206 1h;
      proxy_cache_key $uri$slice_range{unique};
      proxy_pass https://source; proxy_ssl_protocols TLSv1.3; proxy_http_version 1.1;
      proxy_set_header Range $slice_range; proxy_set_header Connection ""; proxy_buffers 8 64k;
    }}"""
WRK = """
local threads = 0
function setup(thread) threads = threads + 1; thread:set("number", threads) end
function init() math.randomseed(os.time() + 1000 * number) end
function typical()
  local share = math.random(0, 99)
  if share < 25 then return math.random(1, 4096) end
  if share < 90 then return math.random(4096, 32768) end
  if share < 99 then return math.random(32768, 262144) end
  return 1048576
end
function request()
  local size = {size}
  local first = {step} * math.random(0, math.floor(({file_bytes} - size) / {step}))
  local range = string.format("bytes=%d-%d", first, first + size - 1)
  return wrk.format("GET", "/" .. math.random(0, {last_file}), {{Range = range}})
end"""


def make_inputs(files: int) -> None:
    Path("files").mkdir(exist_ok=True)
    for path in (Path("files", str(number)) for number in range(files)):
        if not path.exists():
            path.write_bytes(os.urandom(FILE_BYTES))
    subprocess.run(["sync", "-f", "files"], check=True)
    key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key -out cert -subj /CN=local"
    subprocess.run(f"openssl req -x509 {key}".split(), check=True, capture_output=True)


def evict() -> None:
    for number in range(COLD_FILES):
        file = os.open(f"files/{number}", os.O_RDONLY)
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        os.close(file)


def get(port: int, path: str) -> bytes:
    trust = ssl.create_default_context(cafile="cert")
    trust.check_hostname = False
    with urllib.request.urlopen(f"https://127.0.0.1:{port}/{path}", context=trust) as reply:
        return reply.read()


@contextlib.contextmanager
def nginx(
    name: str, cores: str, main: str = "", http: str = "", server: str = ""
) -> Iterator[tuple[int, int]]:
    """Runs an nginx with these additions to its settings. Gives its port and its master's id."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    user = pwd.getpwuid(os.getuid()).pw_name
    settings = NGINX.format(user=user, name=name, port=port, main=main, http=http, server=server)
    Path(f"{name}.conf").write_text(settings)
    command = ["nginx", "-p", os.getcwd(), "-e", "stderr", "-c", f"{name}.conf"]
    with subprocess.Popen(["taskset", "-c", cores, *command]) as master:
        try:
            while not Path(f"{name}.pid").exists():
                assert master.poll() is None, "nginx did not start"
                time.sleep(0.01)
            yield port, master.pid
        finally:
            master.terminate()


def usage(master: int) -> tuple[float, int]:
    """The processor seconds of nginx's processes so far, and the bytes they read from the disk."""
    ticks = disk = 0
    for child in Path(f"/proc/{master}/task/{master}/children").read_text().split():
        ticks += sum(
            map(int, Path(f"/proc/{child}/stat").read_text().split(")")[-1].split()[11:13])
        )
        disk += int(re.search(r"\nread_bytes: (\d+)", Path(f"/proc/{child}/io").read_text())[1])
    return ticks / os.sysconf("SC_CLK_TCK"), disk


def load(port: int, seconds: int) -> str:
    wrk = f"wrk -t4 -c{CONNECTIONS} -d{seconds}s --timeout 30s --latency -s ranges.lua"
    command = [*wrk.split(), f"https://127.0.0.1:{port}"]
    report = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert "Non-2xx" not in report and "Socket errors" not in report, report
    return report


def measure(options: argparse.Namespace, port: int, master: int, source: int | None) -> None:
    def fetches() -> int:
        return int(get(source, "status").split()[9]) if source else 0

    load(port, 1)
    fetched, before, report = fetches(), usage(master), load(port, options.seconds)
    seconds, disk = (now - then for now, then in zip(usage(master), before, strict=True))
    reads = int(re.search(r"(\d+) requests in", report)[1])
    if source:
        print(f"slices fetched for each read: {(fetches() - fetched) / reads:.2f}")
    print(f"disk bytes a read: {disk / reads:.0f}")
    print(f"cpu_us a read: server {seconds * 1e6 / reads:.2f}")
    rate, p99 = (re.search(label + r"\s+(\S+)", report)[1] for label in ["Requests/sec:", " 99%"])
    print(f"{float(rate):.0f} reads/s p99={p99} size={options.size or 'typical'}")


def time_cold(options: argparse.Namespace) -> None:
    def keep_evicting() -> None:
        while True:
            evict()
            time.sleep(0.05)

    evict()
    threading.Thread(target=keep_evicting, daemon=True).start()
    pool = f"thread_pool default threads={options.threads};" if options.threads else ""
    http = f"output_buffers 1 {options.buffer};" + (" aio threads;" if pool else "")
    with nginx("cold", options.server_core, pool, http) as (port, master):
        measure(options, port, master, None)


def time_mirror(options: argparse.Namespace) -> None:
    buffers, status = f"output_buffers 1 {options.buffer};", "location = /status { stub_status; }"
    shutil.rmtree("cache", ignore_errors=True)
    with nginx("source", options.cores, "worker_processes 4;", buffers, status) as (source, _):
        # nginx looks at its cache's size only every 10 s, in which it would take in all the files.
        # So if they do not fit, no two reads share a key, and a slice is deleted after a second.
        fits = options.cache_mib << 20 >= MIRRORED_FILES * FILE_BYTES
        inactive, unique = ("1h", "") if fits else ("1s", "/$connection/$connection_requests")
        http = buffers + CACHE.format(mib=options.cache_mib, inactive=inactive, port=source)
        proxy = PROXY.format(slice=options.slice, unique=unique)
        with nginx("mirror", options.server_core, "", http, proxy) as (port, master):
            for number in range(MIRRORED_FILES if fits else 1):
                assert get(port, str(number)) == Path("files", str(number)).read_bytes()
            subprocess.run(["sync", "-f", "files"], check=True)
            measure(options, port, master, source)
    shutil.rmtree("cache")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    sizes = parser.add_mutually_exclusive_group(required=True)
    sizes.add_argument("--size", type=int, help="bytes in each read, from a multiple of 4096")
    sizes.add_argument("--typical", action="store_true", help="unaligned reads of typical sizes")
    parser.add_argument("--server-core", required=True)
    parser.add_argument("--cores", required=True, help="for the load, such as 1-7")
    parser.add_argument(
        "--threads", type=int, default=0, help="read cold files in a pool of this many"
    )
    parser.add_argument("--buffer", default="64k", help="nginx's output buffer")
    parser.add_argument("--cache-mib", type=int, help="time a mirror with a cache of this size")
    parser.add_argument("--slice", default="64k", help="what the mirror fetches at a time")
    parser.add_argument("--seconds", type=int, default=5)
    options = parser.parse_args()
    options.folder.mkdir(exist_ok=True)
    os.chdir(options.folder)
    pin = ["taskset", "-pc", options.cores, str(os.getpid())]
    subprocess.run(pin, check=True, capture_output=True)
    files = MIRRORED_FILES if options.cache_mib else COLD_FILES
    make_inputs(files)
    size, step = (options.size, 4096) if options.size else ("typical()", 1)
    script = WRK.format(size=size, step=step, file_bytes=FILE_BYTES, last_file=files - 1)
    Path("ranges.lua").write_text(script)
    (time_mirror if options.cache_mib else time_cold)(options)


if __name__ == "__main__":
    main()
