"""A leader whose disk hangs stays in office, and stops the group once 16 MiB of its log are unwritten.

Grants with long lists of paths only make that come sooner. `--control` leaves the disk alone.
"""

from harness import CONTROL, NAMES, Reader, Studio, Verdict, main, need, until


def test(studio: Studio) -> Verdict:
    studio.share("peer-1", {it: b"x" for it in NAMES})
    studio.give_grantors_disks()
    cap = studio.ok("peer-1", "grant", "show", "--to", "agent-1", "--reads", "1m")
    reader = Reader(studio, "agent-1", cap)
    if not CONTROL:
        studio.hang_disk(studio.leader())
        knows = lambda: any(it["trouble"] for it in studio.json("admin", "status")["grantors"])
        need(until(30, knows), "`status` shows no hung disk")
    paths = studio.top / "paths"
    paths.write_text("".join(f"{n}-{'x' * 110}\n" for n in range(4000)))
    for _ in range(45):
        studio.run(
            "peer-1", "grant", "show", "--to", "agent-2", "--writes", 1, "--paths-from", paths
        )
    reader.await_reads(300)
    return not reader.refusals, f"{len(reader.refusals)} reads were refused {reader.refusals[:1]}"


main(test)
