"""Rounds in which the group stays whole, and mirrors, their sources or a publisher fail."""

import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from cluster import Node, until
from faults import Round, ips, kind
from judge import CACHES, Record
from load import RUSH, Cap
from mirror_judge import WRONG_REPLIES

STEADY = (4, 15)
SMALL_DISK = "size=512k"


def bytes_held(cache: Node) -> int:
    with suppress(FileNotFoundError):
        return sum(path.stat().st_size for path in cache.cache_files())
    return bytes_held(cache)


class MirrorRound(Round):
    def caches(self) -> list[Node]:
        return [peer for peer in self.peers if peer in self.cluster.caches]

    def sources(self) -> list[Node]:
        return [peer for peer in self.peers if peer in self.cluster.copies]

    @contextmanager
    def among_readers(self) -> Iterator[list[Cap]]:
        """Two readers choose their peers, and must never be refused. Two insist on the mirrors.

        The block gets one of each, to revoke in the middle of its fault.
        """
        spared, insisting = self.load.issue(10**6), self.load.issue(10**6)
        start = time.monotonic_ns()
        for cap in spared + insisting:
            self.load.pace(cap, ["any"] if cap in spared else CACHES, STEADY)
        time.sleep(0.5)
        yield [spared[0], insisting[1]]
        self.cluster.heal()
        caps = spared + insisting
        self.load.revoke_all(caps)
        self.cluster.note("mirror_fault", start=start, caps=[cap.id for cap in caps])
        for cap in caps:
            self.load.pace(cap, [], (0, 0))

    @kind
    def mirrors_die_and_freeze(self) -> None:
        for way in [Node.kill, Node.pause]:
            with self.among_readers() as doomed:
                for cache in self.caches():
                    way(cache)
                    self.wait(0.5)
                self.load.revoke_all(doomed)
                self.load.revoke(2)
                self.wait(0.5)

    @kind
    def mirrors_cut_off(self) -> None:
        """From their sources, so that misses wait through a revocation, or grantors, or readers."""
        for far in [ips(self.sources()), ips(self.cluster.grantors), [self.cluster.readers_ip]]:
            with self.among_readers() as doomed:
                self.cluster.cut((far, ips(self.caches())), both_ways=self.random.random() < 0.5)
                self.wait(0.5)
                self.load.revoke_all(doomed)
                self.load.revoke(2)
                self.wait()

    @kind
    def mirrors_disks_rot_and_fill(self) -> None:
        """One disk is far smaller than its cache. The other's files are spoiled again and again."""
        rotting, full = self.caches()
        full.terminate()
        disk = full.home / "fetched"
        disk.mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", SMALL_DISK, "tmpfs", disk], check=True)
        self.cluster.heal()
        with self.among_readers() as doomed:
            for turn in range(30):
                self.spoil_cache(rotting)
                time.sleep(0.1)
                if turn == 20:
                    self.load.revoke_all(doomed)
            rotting.kill()
            self.spoil_cache(rotting)
            self.cluster.heal()
            time.sleep(0.5)
        full.kill()
        subprocess.run(["umount", disk], check=True)

    def spoil_cache(self, cache: Node) -> None:
        for path in cache.cache_files():
            with suppress(FileNotFoundError), open(path, "r+b") as file:
                file.seek(self.random.randint(0, path.stat().st_size))
                match self.random.randrange(8):
                    case 0:
                        path.unlink()
                    case 1:
                        file.truncate()
                    case _:
                        file.write(self.random.randbytes(self.random.choice([1, 4096, 1 << 16])))
        self.cluster.note("rot", node=cache.name)

    @kind
    def mirrors_and_sources_lie(self) -> None:
        """One on-demand mirror lies, and so do all but one of the full mirrors."""

        def have_told_all() -> bool:
            told = Record.read(self.cluster.folder, "liar-bytes-*").lines["wrong_reply"]
            return {(it["lie"], it["to"]) for it in told if it["at"] > start} >= WRONG_REPLIES

        mirrors = [peer for peer in self.sources() if peer is not self.cluster.admin]
        liars, start = [self.caches()[0], *mirrors[1:]], time.monotonic_ns()
        with self.lying(liars), self.among_readers() as doomed:
            followers = self.load.issue(10**6, None, "--follow")
            for cap in followers:
                self.load.pace(cap, [*CACHES, "any"], STEADY)
            time.sleep(1)
            until("every kind of wrong reply", have_told_all)
            self.load.revoke_all(doomed + followers)
            self.load.revoke(2)
            for cap in followers:
                self.load.pace(cap, [], (0, 0))

    @contextmanager
    def lying(self, liars: list[Node]) -> Iterator[None]:
        start = time.monotonic_ns()
        try:
            self.cluster.restart_peers(liars, lies="bytes")
            yield
        finally:
            self.cluster.restart_peers(liars)
            numbers = [self.cluster.peers.index(liar) for liar in liars]
            self.cluster.note("wrong_bytes", start=start, peers=numbers)

    @kind
    def greedy_mirrors_are_dismissed(self) -> None:
        """A second process with the mirror's key goes on fetching. The second time, some sources
        sleep through the dismissal with units in hand, and wake cut off from the grantors."""
        sleepers = [peer for peer in self.sources() if peer is not self.cluster.admin][:2]
        for cache, asleep in zip(self.caches(), [[], sleepers], strict=True):
            with self.among_readers():
                greedy = self.start_fetching(cache)
                for peer in asleep:
                    self.cluster.cut(([peer.ip], ips(self.cluster.grantors)))
                    peer.pause()
                start = time.monotonic_ns()
                receipt, end = self.dismiss(cache, "reel")
                for peer in asleep:
                    peer.start()
                time.sleep(1)
                self.cluster.heal()
                self.dismiss(cache, "show")
                fields = {"peer": self.cluster.peers.index(cache), "bytes_left": bytes_held(cache)}
                fields |= {"start": start, "end": end, "outstanding": receipt["outstanding"]}
                self.cluster.note("dismiss", node=cache.name, share="reel", **fields)
                greedy.kill()
                greedy.wait()
            for share in ["reel", "show"]:
                self.cluster.appoint(cache, share)

    def start_fetching(self, cache: Node) -> subprocess.Popen:
        def has_fetched() -> bool:
            lines = Record.read(self.cluster.folder, f"liar-greed-{cache.name}").lines["fetch"]
            return sum(it["outcome"] == "Served" and it["start"] > start for it in lines) > 100

        sources = [peer.endpoint for peer in self.peers if peer is not cache]
        start = time.monotonic_ns()
        greedy = cache.lie("greed", cache.name, "reel", self.cluster.root, *sources)
        until("a greedy mirror's fetches", has_fetched)
        return greedy

    def dismiss(self, cache: Node, share: str) -> tuple[dict, int]:
        def attempt() -> tuple[dict, int] | None:
            receipt, end = self.cluster.admin.call("mirror", "remove", share, "--to", cache.name)
            return receipt and (receipt, end)

        return until(f"dismissing {cache.name}", attempt)

    @kind
    def readers_move_while_units_rest(self) -> None:
        """Each stays connected to its first peer, which has most of what is left of its count."""
        caps = self.load.issue(self.random.randint(120, 200))
        first, second = (self.cluster.peers.index(peer) for peer in self.sources()[:2])
        for cap in caps:
            self.load.order(cap, first, 1, 5)
        time.sleep(0.5)
        for cap in caps:
            self.load.order(cap, first, 1, 10**6)
            self.load.order(cap, second, *RUSH)

        for cap in caps:
            until("the end of a count", lambda cap=cap: self.load.is_spent(cap))
            self.cluster.note("moved", cap=cap.id)
        self.load.counted += caps

    @kind
    def a_publisher_is_lost(self) -> None:
        """Its one full mirror then has the last copy, whatever an on-demand mirror holds."""
        owner, mirror = [peer for peer in self.sources() if peer is not self.cluster.admin][:2]
        share = f"master-{next(self.cluster.numbers)}"
        file, text = self.cluster.folder / share / "plate", self.random.randbytes(16).hex()
        file.parent.mkdir()
        file.write_text(f'"{text}"\n')
        owner.must("share", file.parent, "--name", share)
        root = owner.must("versions", share)[0]["version"]
        for peer in [mirror, self.caches()[0]]:
            peer.must("mirror", "allow", owner.name)
        owner.must("mirror", "add", share, "--to", mirror.name)
        owner.must("mirror", "add", share, "--to", self.caches()[0].name, "--on-demand")
        self.stop([owner], [Node.kill, Node.power_off])
        file.rename(file.with_name("renamed"))
        owner.must("share", file.parent, "--name", share, "--allow-shrink", "--allow-unmirrored")
        file.with_name("renamed").unlink()
        self.load.revoke()
        for words in [["prune", share, "--keep", "1"], ["unshare", share, "--revoke"]]:
            owner.call(*words)
            # If the mirror has completed the second version, that names the same bytes.
            copies = []
            for version in [[], ["--version", root]]:
                copy = self.cluster.folder / f"exported-{next(self.cluster.numbers)}"
                mirror.call("mirror", "export", share, copy, *version)
                copies += filter(Path.exists, [copy / "plate", copy / "renamed"])
            found = copies[0].read_text().strip('"\n') if copies else None
            self.cluster.note("last_copy", command=words[0], published=text, read=found)
