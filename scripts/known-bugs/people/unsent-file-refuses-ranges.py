"""A gateway lists a folder and sends two of its files. A third, which nobody has read, then changes.

A new gateway of a new pinned capability is asked for a range of the third. The manual refuses that
only if the device has sent other bytes of the path. Control: the folder is not listed.
"""

from harness import CONTROL, Studio, fetch, main, need


def test(s: Studio) -> tuple[bool, str]:
    def gateway() -> str:
        cap = s.ok("admin", "grant", "show", "--to", "agent-1", "--reads", 100)
        (s.top / "gateway-agent-1.log").write_bytes(b"")
        return s.gateway("agent-1", cap)

    s.share({"data/a.txt": b"a", "data/b.txt": b"b", "data/table.parquet": b"old" * 1000})
    url = gateway()
    for path in ["data/a.txt", "data/b.txt"] if CONTROL else ["data", "data/a.txt", "data/b.txt"]:
        need(fetch(url + path)[0] == 200, f"no {path}")
    s.share({"data/table.parquet": b"new" * 2000})
    status, body = fetch(gateway() + "data/table.parquet", {"Range": "bytes=-6"})
    return (status, body) == (206, b"newnew"), f"the file's first read ever: {status} {body[:90]!r}"


main(test)
