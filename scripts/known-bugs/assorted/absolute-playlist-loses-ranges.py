#!/usr/bin/env python3
"""An HLS playlist names byte ranges of one file, by an absolute address. The movie is played, and
then replaced. A new ffmpeg cannot play it.

Control: the addresses are relative.
"""

import subprocess

from harness import CONTROL, Studio, main, need, system, until


def test(s: Studio) -> tuple[bool, str]:
    s.show({"notes": b""})
    url = s.gateway(s.grant("peer-1", "--follow"))
    for source in "testsrc", "testsrc2":
        make = f"ffmpeg -y -v error -f lavfi -i {source}=s=64x64:r=25:d=2 -c:v mpeg2video -g 5"
        hls = "-hls_time 0.2 -hls_list_size 0 -hls_flags single_file"
        base = [] if CONTROL else ["-hls_base_url", url]
        system(*make.split(), *hls.split(), *base, s.top / "show/clip.m3u8")
        s.show({"notes": source.encode()})
        need(until(20, lambda it=source: system("curl", "-s", url + "notes") == it), "no version")
        play = f"ffmpeg -nostdin -i {url}clip.m3u8 -f framemd5 -"
        done = subprocess.run(play.split(), capture_output=True, timeout=50)
    count = sum(not it.startswith(b"#") for it in done.stdout.splitlines())
    return count == 50, f"exit {done.returncode} with {count} of 50 frames"


main(test)
