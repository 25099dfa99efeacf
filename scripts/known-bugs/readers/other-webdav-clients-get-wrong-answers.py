#!/usr/bin/env python3
"""The manual says that WebDAV clients other than rclone fail at once. Those that send no OPTIONS get wrong answers.

They are answered with addresses such as `./frame`, which RFC 4918 forbids in section 8.3. fsspec's `webdav4`
lists made-up names, says that a file does not exist, and matches no pattern. lftp, with `http:use-propfind`,
goes on to the folder's JSON, mirrors no file, and exits with 0. The script asks as they do. The right result
is a refusal, or addresses that are whole paths.

The control asks for the file with GET.
"""

import re
import urllib.error
import urllib.parse
import urllib.request

from harness import CONTROL, Studio, Verdict, main


def test(studio: Studio) -> Verdict:
    studio.show({"sh010/frame": b"frame"})
    url = studio.gateway(studio.grant("peer-1")) + "sh010/"
    if CONTROL:
        return urllib.request.urlopen(url + "frame").read() == b"frame", "the file was read"
    for agent in "lftp/4.9.2", "python-httpx/0.28.1":
        ask = urllib.request.Request(
            url, method="PROPFIND", headers={"Depth": "1", "User-Agent": agent}
        )
        try:
            addresses = re.findall(r"href>([^<]+)</", urllib.request.urlopen(ask).read().decode())
        except urllib.error.HTTPError:
            continue
        if not all(it.startswith((url, urllib.parse.urlparse(url).path)) for it in addresses):
            return False, f"{agent} is answered, with the addresses {addresses}"
    return True, "both are refused, or get whole paths"


main(test)
