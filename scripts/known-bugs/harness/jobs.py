"""A job that reads through a gateway."""

import contextlib
import hashlib
import http.client
import http.server
import itertools
import threading
import urllib.error
import urllib.parse
import urllib.request

LETTERS = str.maketrans("0123456789", "ghijklmnop")


def plain_names(count: int) -> list[str]:
    """Names with no digits. They are no sequence, so nothing is read ahead."""
    digests = (hashlib.md5(b"%d" % n).hexdigest() for n in range(count))
    return [digest[:12].translate(LETTERS) for digest in digests]


class Job:
    """Reads `names` through a gateway, from several threads, and notes each status."""

    def __init__(self, url: str, names: list[str], threads: int, for_ever: bool = True) -> None:
        self.url, self.statuses = urllib.parse.urlsplit(url), []
        self.names = itertools.cycle(names) if for_ever else iter(names)
        self.is_over = False
        self.threads = [threading.Thread(target=self._read, daemon=True) for _ in range(threads)]
        for thread in self.threads:
            thread.start()

    def _read(self) -> None:
        connection = http.client.HTTPConnection(self.url.netloc, timeout=30)
        with contextlib.suppress(OSError, http.client.HTTPException):
            for name in self.names:
                if self.is_over:
                    return
                connection.request("GET", self.url.path + name)
                reply = connection.getresponse()
                reply.read()
                self.statuses.append(reply.status)

    def served(self) -> int:
        return self.statuses.count(200)

    def wait(self) -> None:
        for thread in self.threads:
            thread.join()

    def end(self) -> None:
        self.is_over = True
        self.wait()
