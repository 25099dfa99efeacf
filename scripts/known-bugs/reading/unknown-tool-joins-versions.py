"""A tool that the gateway does not know resumes a download at a new one, after the file changed.

It names no bytes. With --control it calls itself curl.
"""

from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

from harness import CONTROL, need, run, within


def fetch(studio, text, span):
    studio.write("show", {"f": text})
    studio.ok("peer-1", "countdown share show --name show")
    cap, log = studio.ok("peer-1", "countdown grant show --to agent-1 --reads 9"), f"{text}.log"
    studio.start("agent-1", f"countdown gateway {cap}", log)
    need(within(20, lambda: "http" in studio.text(log)), "no gateway")
    url = next(word for word in studio.text(log).split() if word.startswith("http"))
    headers = {"Range": f"bytes={span}", "User-Agent": "curl/8" if CONTROL else "another/1"}
    return build_opener(ProxyHandler({})).open(Request(f"{url}f", headers=headers)).read(3)


def check(studio):
    part = fetch(studio, "oldold", "0-")
    try:
        whole = part + fetch(studio, "newnew", "3-")
    except HTTPError as error:
        return error.code == 428, f"the rest was refused with {error.code}"
    return whole != b"oldnew", f"it has {whole!r}"


run(check)
