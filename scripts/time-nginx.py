#!/usr/bin/env python3
"""Times one nginx worker on cold files, as `countdown-lab bench serve --cold` times a peer.

    scripts/time-nginx.py FOLDER --size 4096 --server-core 0 --cores 1-7 [--threads 32]

FOLDER gets 2,048 files of 2 MiB, which later runs reuse. wrk reads random aligned ranges of them
over TLS 1.3 on 256 connections. It needs nginx, openssl, taskset and wrk.
"""

import argparse
import os
import pwd
import re
import socket
import subprocess
import threading
import time
from pathlib import Path

FILES, FILE_BYTES, CONNECTIONS = 2048, 2 << 20, 256
NGINX = """daemon off; user {user}; pid nginx.pid; worker_rlimit_nofile 8192; {pool}
events {{ worker_connections 4096; }}
http {{
  access_log off; keepalive_requests 100000000; open_file_cache max=4096; {aio}
  output_buffers 1 {buffer}; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .;
  scgi_temp_path .; uwsgi_temp_path .;
  server {{
    listen 127.0.0.1:{port} ssl backlog=1024; root files;
    ssl_certificate cert; ssl_certificate_key key;
    ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
  }}
}}"""
WRK = """
local threads = 0
function setup(thread) threads = threads + 1; thread:set("number", threads) end
function init() math.randomseed(os.time() + 1000 * number) end
function request()
  local first = 4096 * math.random(0, {last_block})
  local range = string.format("bytes=%d-%d", first, first + {size} - 1)
  return wrk.format("GET", "/" .. math.random(0, {last_file}), {{Range = range}})
end"""


def make_inputs():
    Path("files").mkdir(exist_ok=True)
    for path in (Path("files", str(number)) for number in range(FILES)):
        if not path.exists():
            path.write_bytes(os.urandom(FILE_BYTES))
    subprocess.run(["sync", "-f", "files"], check=True)
    key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key -out cert -subj /CN=local"
    subprocess.run(f"openssl req -x509 {key}".split(), check=True, capture_output=True)


def evict():
    for number in range(FILES):
        file = os.open(f"files/{number}", os.O_RDONLY)
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        os.close(file)


def usage(master):
    """The processor seconds of nginx's worker so far, and the bytes that it read from the disk."""
    worker = Path("/proc", Path(f"/proc/{master}/task/{master}/children").read_text().strip())
    ticks = sum(map(int, (worker / "stat").read_text().split()[13:15]))
    disk = int(re.search(r"\nread_bytes: (\d+)", (worker / "io").read_text())[1])
    return ticks / os.sysconf("SC_CLK_TCK"), disk


def measure(options, port, master):
    def load(seconds):
        wrk = f"wrk -t4 -c{CONNECTIONS} -d{seconds}s --timeout 30s --latency -s ranges.lua"
        command = [*wrk.split(), f"https://127.0.0.1:{port}"]
        report = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
        assert "Non-2xx" not in report and "Socket errors" not in report, report
        return report

    def keep_evicting():
        while not done.wait(0.05):
            evict()

    done = threading.Event()
    threading.Thread(target=keep_evicting, daemon=True).start()
    load(1)
    before, report = usage(master), load(options.seconds)
    seconds, disk = (now - then for now, then in zip(usage(master), before, strict=True))
    done.set()
    reads = int(re.search(r"(\d+) requests in", report)[1])
    print(f"disk bytes a read: {disk / reads:.0f}")
    print(f"cpu_us a read: server {seconds * 1e6 / reads:.2f}")
    rate, p99 = (re.search(label + r"\s+(\S+)", report)[1] for label in ["Requests/sec:", " 99%"])
    print(f"{float(rate):.0f} reads/s p99={p99} size={options.size}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--size", type=int, required=True, help="bytes in each read")
    parser.add_argument("--server-core", required=True)
    parser.add_argument("--cores", required=True, help="for the load, such as 1-7")
    parser.add_argument("--threads", type=int, default=0, help="read in a pool of this many")
    parser.add_argument("--buffer", default="64k", help="nginx's output buffer")
    parser.add_argument("--seconds", type=int, default=5)
    options = parser.parse_args()
    options.folder.mkdir(exist_ok=True)
    os.chdir(options.folder)
    pin = ["taskset", "-pc", options.cores, str(os.getpid())]
    subprocess.run(pin, check=True, capture_output=True)
    make_inputs()
    evict()
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    pool = f"thread_pool default threads={options.threads};" if options.threads else ""
    user, aio = pwd.getpwuid(os.getuid()).pw_name, "aio threads;" if pool else ""
    settings = NGINX.format(user=user, pool=pool, aio=aio, buffer=options.buffer, port=port)
    Path("nginx.conf").write_text(settings)
    last_block = (FILE_BYTES - options.size) // 4096
    script = WRK.format(size=options.size, last_block=last_block, last_file=FILES - 1)
    Path("ranges.lua").write_text(script)
    command = ["nginx", "-p", os.getcwd(), "-e", "stderr", "-c", "nginx.conf"]
    with subprocess.Popen(["taskset", "-c", options.server_core, *command]) as nginx:
        try:
            while not Path("nginx.pid").exists():
                assert nginx.poll() is None, "nginx did not start"
                time.sleep(0.01)
            measure(options, port, nginx.pid)
        finally:
            nginx.terminate()


if __name__ == "__main__":
    main()
