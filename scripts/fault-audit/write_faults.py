"""Rounds that aim at deliveries. Every other round has writers too."""

import shutil
import time

from cluster import Node, until
from faults import Round, ips, kind
from writers import AMPLE_DISK, GRAIN, LONG_SIZE, SHARE, Job, Way, digest, staged_for

# Empty files cost one unit each, so their staged names count a writer's operations exactly.
FLOOD = 1200
# A writer that has come this far may have a reserve, and has most of its flood still to send.
UNDER_WAY = 200


class WriteRound(Round):
    def start_busy_jobs(self) -> None:
        writers = self.load.writers
        for _ in range(3):
            writers.start(writers.render, writers.grant(10**6), 0, 0.1)

    def await_a_delivery(self) -> None:
        confirmed = self.load.writers.confirmed
        before = len(confirmed)
        until("a delivery", lambda: len(confirmed) > before)

    @kind
    def writers_lose_their_receiver(self) -> None:
        """Busy jobs are at every step at once. The leader or a mirror may die with it."""
        writers = self.load.writers
        self.start_busy_jobs()
        for others in [[], writers.mirrors[:1], [], [self.leader]]:
            self.await_a_delivery()
            self.wait(0.1)
            self.stop(nodes := [writers.receiver, *others], [Node.kill, Node.power_off])
            writers.look_at_disks(writers.round)
            for node in nodes:
                node.start()
        self.kill_after_exit_0()
        self.load.revoke()

    def kill_after_exit_0(self) -> None:
        """The mirrors can list the newest version, and an empty file needs no more than that."""
        writers = self.load.writers
        job = writers.grant(10**6)
        until("a last delivery", lambda: writers.put(job, {"last": b""}) == 0)
        writers.receiver.kill()
        writers.look_at_version(job.path)

    @kind
    def writers_fill_the_disk(self) -> None:
        """The receiver also restarts while it has no room."""
        writers, start = self.load.writers, time.monotonic_ns()
        job, frames = writers.grant(10**6), {"late": self.random.randbytes(3 * LONG_SIZE)}
        self.start_busy_jobs()
        self.await_a_delivery()
        writers.receiver.pause()
        writers.resize_disk(shutil.disk_usage(writers.top).used + 8 * LONG_SIZE)
        writers.receiver.start()
        with open(ballast := writers.top / ".countdown/ballast", "wb", buffering=0) as file:
            for turn in range(20):
                while shutil.disk_usage(writers.top).free:
                    try:
                        file.write(bytes(1 << 16))
                    except OSError:
                        break
                if turn == 10:
                    writers.receiver.kill()
                    writers.receiver.start()
                file.seek(
                    file.truncate(max(0, file.tell() - self.random.choice([0, 8192, 1 << 17])))
                )
                time.sleep(0.1)
        self.load.revoke()
        ballast.unlink()
        writers.resize_disk(AMPLE_DISK)
        self.cluster.note("full_disk", start=start)
        until("a delivery once there is room", lambda: writers.put(job, frames) == 0)

    @kind
    def writers_wait_for_dying_mirrors(self) -> None:
        """The mirrors die again as `put --wait` returns. Their disks must then have the bytes."""
        writers = self.load.writers
        job = writers.grant(10**6)
        self.start_busy_jobs()
        for turn, mirror in enumerate(writers.mirrors * 2):
            sizes = [LONG_SIZE + GRAIN, 7 * GRAIN]
            frames = {f"{turn // 2}-{size}": self.random.randbytes(size) for size in sizes}
            waiting = writers.start(self.put_and_wait, job, frames)
            self.wait(0.3)
            self.stop([mirror])
            self.wait(0.5)
            mirror.start()
            waiting.result()
            self.stop(writers.mirrors, [Node.kill])
            for it in writers.mirrors:
                files = (path for path in (it.home / "mirrors").rglob("*") if path.is_file())
                held = {digest(path.read_bytes()) for path in files if path.stat().st_size in sizes}
                lacks = [name for name, content in frames.items() if digest(content) not in held]
                self.cluster.note("waited", cap=job.cap, node=it.name, lacks=lacks)
            self.cluster.heal()

    def put_and_wait(self, job: Job, frames: dict[str, bytes | None]) -> None:
        until("`put --wait`", lambda: self.load.writers.put(job, frames, "--wait") == 0)

    @kind
    def fast_writers_are_revoked(self) -> None:
        """The receiver sleeps through each revocation with units in hand, and may wake cut off."""
        writers = self.load.writers
        for is_cut_off, has_folders in [(False, False), (True, False), (True, True)]:
            job = writers.grant(10**6)
            frames: dict[str, bytes | None] = dict.fromkeys(map(str, range(FLOOD)), b"")
            frames |= {f"{it}-folder": None for it in frames if has_folders}
            put = writers.start(writers.put, job, frames)
            while not put.done() and len(staged_for(writers.top, job.path, job.cap)) < UNDER_WAY:
                time.sleep(0.002)
            writers.receiver.pause()
            if is_cut_off:
                self.cluster.cut(([writers.receiver.ip], ips(self.cluster.grantors + self.peers)))
            writers.revoke(job)
            before = len(staged_for(writers.top, job.path, job.cap))
            self.cluster.note("flood", cap=job.cap, names=FLOOD, before=before)
            writers.receiver.start()
            # It has this long to use its units while it is cut off. They are counted later.
            time.sleep(1)
            writers.look_at_disks(writers.round)
            self.cluster.heal()

    def grant_in_every_way(self) -> list[Job]:
        self.load.writers.found_team()
        return [self.load.writers.grant(10**6, way) for way in Way]

    def revoke_amid(self, jobs: list[Job], fault: kind) -> None:
        """Starts the jobs, and revokes two of them at some moment of the fault."""
        writers = self.load.writers

        def revoke(job: Job, after_s: float) -> None:
            time.sleep(after_s)
            writers.revoke(job)

        for job in jobs:
            writers.start(writers.render, job, 0, 0.1)
        for job in self.random.sample(jobs, 2):
            writers.start(revoke, job, self.random.uniform(0.5, 3))
        fault.method(self)

    @kind
    def writers_of_every_way_lose_their_receiver(self) -> None:
        self.revoke_amid(self.grant_in_every_way(), self.writers_lose_their_receiver)

    @kind
    def writers_of_every_way_fill_the_disk(self) -> None:
        self.revoke_amid(self.grant_in_every_way(), self.writers_fill_the_disk)

    @kind
    def writers_of_every_way_have_two_receivers(self) -> None:
        """Both use one folder. Each dies in turn, then all lose their power, and one takes over."""
        writers, jobs = self.load.writers, self.grant_in_every_way()
        first, second = writers.receiver, self.cluster.copies[-1]
        theirs = [job.path for job in self.random.sample(jobs, 2)]
        paths = {job.path for job in writers.jobs if job.path.startswith(f"{writers.round}/")}
        first.must("owners", SHARE, "--add", second.name)
        first.must("receive", SHARE, "--path", *paths - set(theirs))
        second.must("receive", SHARE, "--folder", writers.top, "--path", *theirs)
        renders = [writers.start(writers.render, job, 0, 0.1) for job in jobs]
        for nodes in [[second], [first], [first, second, *self.cluster.grantors]]:
            self.await_deliveries_of(jobs)
            self.stop(nodes, [Node.power_off])
            writers.look_at_disks(writers.round)
            self.cluster.heal()
        self.await_deliveries_of(jobs)
        self.load.revoke()
        for job, render in zip(jobs, renders, strict=True):
            writers.revoke(job)
            render.result()
        second.must("receive", SHARE, "--stop")
        first.must("receive", SHARE)
        writers.share_slates([f"slate-{writers.round}"], "--settle", "0")

    def await_deliveries_of(self, jobs: list[Job]) -> None:
        confirmed = self.load.writers.confirmed
        before, wanted = len(confirmed), {job.path for job in jobs}
        until(
            "a delivery of each job",
            lambda: wanted <= {name.rpartition("/")[0] for name in confirmed[before:]},
        )
