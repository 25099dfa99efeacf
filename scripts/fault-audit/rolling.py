"""Takes the group to the next release under load, one process at a time, by the manual's steps.

It is the only round of its run, and `scripts/next-release.py` builds that release.
It also takes a real earlier release to this one, without the steps about that script's new command.
"""

import json
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from itertools import count
from math import inf
from pathlib import Path
from threading import Event

from cluster import AGENTS, PATIENCE_S, Cluster, Node, until
from judge import Record
from load import Load

# The release of `scripts/next-release.py`.
NEXT = "99.0.0"
TOPPERS = 4


class Roll:
    def __init__(self, cluster: Cluster, load: Load, next_binary: Path) -> None:
        self.cluster, self.load, self.admin = cluster, load, cluster.admin
        self.old, self.new = cluster.binary, next_binary
        self.release = subprocess.check_output([next_binary, "--version"], text=True).split()[1]
        self.is_over, self.is_played = Event(), False

    def play(self) -> None:
        steady = self.load.issue(10**6) + self.load.issue(10**6, None, "--follow")
        self.cluster.note("must_be_served", caps=[cap.id for cap in steady])
        for cap in steady:
            self.load.pace(cap, ["any"], (2, 10))
        self.upgraded = self.cluster.admit("upgraded", "--admin")
        self.upgraded.binary = self.new
        self.topped = self.grant(self.upgraded, 1000)
        with ThreadPoolExecutor(TOPPERS) as pool:
            toppers = [pool.submit(self.top_up) for _ in range(TOPPERS)]
            try:
                self.roll_grantors()
                self.switch()
            finally:
                self.is_over.set()
            granted = 1000 + sum(topper.result() for topper in toppers)
        [view] = self.admin.must("tree", self.topped)
        self.expect(f"{granted} units after the top-ups", view["granted"] == granted, view)
        for peer in self.cluster.peers[:-1]:
            self.swap(peer, self.new)
            self.load.revoke(1)
        self.read_as_upgraded()
        self.is_played = True

    def roll_grantors(self) -> None:
        first, second, *rest = self.cluster.grantors
        self.refuses_new_terms("too new for a grantor")
        self.read_as_upgraded()
        self.swap(first, self.new)
        for leader in [first, second]:
            self.make_lead(leader)
            self.load.revoke(2)
            self.refused("still runs release", self.upgraded, "grantor", "finish-upgrade")
            self.compare_digests()
        # Each release fills a lost disk from the other's.
        for leader, emptied in [(second, first), (first, second)]:
            self.make_lead(leader)
            emptied.power_off()
            emptied.empty_disk()
            self.cluster.heal()
            self.compare_digests()
        for grantor in [second, *rest]:
            self.swap(grantor, self.new)
        self.refuses_new_terms("finish-upgrade")
        self.swap(first, self.old)
        self.make_lead(first)
        self.compare_digests()
        self.swap(first, self.new)

    def switch(self) -> None:
        upgrade = self.admin.must("status")["upgrade"]
        self.expect("an unfinished upgrade", upgrade["unfinished"], upgrade)
        self.upgraded.must("grantor", "finish-upgrade")
        self.load.revoke(2)
        self.compare_digests()
        upgrade = self.admin.must("status")["upgrade"]
        self.expect("a finished upgrade", not upgrade["unfinished"], upgrade)
        backup, _ = self.admin.call("grantor", "backup", self.cluster.folder / "backup")
        self.expect("an older administrator's backup", bool(backup), backup)
        older = sum(upgrade["stragglers"].values(), [])
        self.expect("stragglers", AGENTS[0] in older and "upgraded" not in older, upgrade)
        newcomer = self.cluster.new_grantor()
        until("the newcomer to listen", lambda: "listening" in newcomer.log.read_text())
        self.refused("cannot read the group's", self.admin, "grantor", "add", newcomer.endpoint)
        newcomer.kill()
        self.cluster.leader().kill()
        self.cluster.heal()

    def force_out(self) -> None:
        """Call once the recorded load has ended. One peer and a laptop are still old."""
        peer, laptop = self.cluster.peers[-1], self.cluster.admit("laptop")
        cap = self.grant(laptop, 10**6)
        with open(laptop.log, "a") as log:
            gateway = laptop.spawn(["gateway", cap], laptop.ip, stdout=subprocess.PIPE, stderr=log)
        url = json.loads(gateway.stdout.readline())["url"]
        self.expect("an old gateway's read", fetch(url, 0) == 206, url)
        [follows] = self.admin.must("grant", "reel", "--to", "laptop", "--follow", "--reads", 10**6)
        watch = [
            "get",
            follows["id"],
            self.cluster.folder / "watched",
            "--path",
            "plate",
            "--watch",
        ]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        portal = ["portal", "--listen", "127.0.0.1:0"]
        waiting = {words[0]: laptop.spawn(words, laptop.ip, **pipes) for words in [watch, portal]}
        for name, process in waiting.items():
            self.expect(f"the old {name} to start", bool(process.stdout.readline()), name)
        self.refuses_new_terms("grantor require")
        self.refused("shut itself out", laptop, "grantor", "require", self.release)
        self.upgraded.must("grantor", "require", self.release)
        if self.release == NEXT:
            self.upgraded.must("grantor", "new-terms")
        until("the old peer to end", lambda: peer.process.poll() is not None)
        self.expect("the old peer's reason", "is too old" in peer.log.read_text(), peer.log)
        for name, process in waiting.items():
            until(f"the old {name} to end", lambda it=process: it.poll() is not None)
            said = process.stderr.read()
            self.expect(f"the old {name}'s reason", "is too old" in said, said)
        for words in [["status"], ["cat", cap, "plate"]]:
            until(f"{words[0]} to be too old", lambda it=words: "is too old" in run(laptop, *it))
        status = fetch(url, 3 << 20)
        self.expect("the old gateway to be refused", status in (403, None), status)
        [view] = self.upgraded.must("tree", cap)
        self.expect("no forfeit", view["forfeited"] == 0, view)
        gateway.kill()
        peer.process, peer.binary = None, self.new
        self.cluster.heal()
        self.read_as_upgraded()
        self.cluster.note("rolled")

    def grant(self, node: Node, reads: int) -> str:
        return self.admin.must("grant", "reel", "--to", node.name, "--reads", reads)[0]["id"]

    def top_up(self) -> int:
        """Returns how many it has made. Each must succeed, and count once."""
        made = 0
        while not self.is_over.is_set():
            result, _ = self.admin.call("top-up", self.topped, "--reads", 1)
            self.expect("a top-up", bool(result), result)
            made += 1
        return made

    def swap(self, node: Node, binary: Path) -> None:
        node.terminate()
        node.binary = binary
        self.cluster.heal()

    def make_lead(self, wanted: Node) -> None:
        """Stops the leader and starts it again, until it has chosen the right heir."""
        tries = count()

        def leads() -> bool:
            if (leader := self.cluster.leader()) is wanted:
                return True
            # The heir is whoever has stored the most, so ties may keep going to the same two.
            if next(tries) >= 2:
                rivals = [it for it in self.cluster.grantors if it not in (leader, wanted)]
                for rival in rivals:
                    rival.pause()
                time.sleep(0.1)
                leader.process.terminate()
                time.sleep(0.02)
                for rival in rivals:
                    rival.start()
            self.swap(leader, leader.binary)
            return False

        until(f"{wanted.name} to lead", leads)

    def compare_digests(self) -> None:
        """Adding a member again logs a mark, and changes nothing."""
        since = max(row["applied"] or 0 for row in self.admin.must("status")["grantors"])
        self.admin.must("grantor", "add", self.cluster.grantors[0].endpoint)
        for node in self.cluster.grantors:
            until(
                f"{node.name} to find that the digests agree",
                lambda it=node: it.figure("grantor_digest_agreed_at") > since,
            )

    def read_as_upgraded(self) -> None:
        with self.upgraded.spawn(
            ["cat", self.topped, "plate"], self.upgraded.ip, stdout=subprocess.PIPE
        ) as cat:
            read = cat.stdout.buffer.read()
        plate = (self.cluster.folder / "reel/plate").read_bytes()
        self.expect("the new reader's bytes", read == plate, len(read))

    def refuses_new_terms(self, words: str) -> None:
        if self.release == NEXT:
            self.refused(words, self.upgraded, "grantor", "new-terms")

    def refused(self, words: str, node: Node, *command: str) -> None:
        said = run(node, *command)
        self.expect(f"`{' '.join(command)}` to say `{words}`", words in said, said)

    def expect(self, what: str, holds: bool, seen: object) -> None:
        if not holds:
            self.cluster.note("unexpected", what=what, seen=str(seen))


def run(node: Node, *words: str) -> str:
    """What the command has written to its standard error."""
    with node.spawn(words, node.ip, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as process:
        return process.stderr.read()


def fetch(url: str, offset: int) -> int | None:
    """The status of a short read, or `None` if the gateway has ended."""
    address, _, path = url.removeprefix("http://").partition("/")
    connection = HTTPConnection(address, timeout=PATIENCE_S)
    try:
        connection.request(
            "GET", f"/{path}plate", headers={"Range": f"bytes={offset}-{offset + 9}"}
        )
        return connection.getresponse().status
    except ConnectionError:
        return None
    finally:
        connection.close()


def steady_reads(record: Record) -> list[dict]:
    """Those of the capabilities that read at any peer all through the roll."""
    caps = {cap for line in record.lines["must_be_served"] for cap in line["caps"]}
    ends = {cap: record.asked_to_revoke(cap) for cap in caps}
    return [read for read in record.lines["read"] if read["end"] < ends.get(read["cap"], -inf)]


def upgrades_roll(record: Record) -> Iterator[str]:
    """Every step did as the manual says, no steady read failed, and no unit was lost."""
    for line in record.lines["unexpected"]:
        yield f"expected {line['what']}, and saw {line['seen']}"
    for line in record.lines["must_be_served"]:
        if not record.lines["rolled"] or not steady_reads(record):
            yield "the roll did not end, or had no steady reads"
        for _, view in record.views():
            if view["id"] in line["caps"] and view["forfeited"]:
                yield f"{view['id']} forfeited {view['forfeited']} units"
    for read in steady_reads(record):
        if read["outcome"] != "Served" and not (read["outcome"] == "Replaced" and read["root"]):
            yield f"{read['cap']} was refused as {read['outcome']} at {read['end']}"
