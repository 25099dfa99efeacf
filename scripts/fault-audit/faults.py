"""One method for each kind of round. Each starts with a whole group under load."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from cluster import FILE_BYTES, PATIENCE_S, Node, until
from judge import LIES, Record
from load import RUSH

ROUNDS = []


class kind:
    """Marks a method as a kind of round."""

    def __init__(self, method: Callable) -> None:
        self.method = method

    def __set_name__(self, owner: type, name: str) -> None:
        ROUNDS.append((name, owner, self.method))


def ips(nodes):
    return [node.ip for node in nodes]


class Round:
    def __init__(self, cluster, load, random):
        self.cluster, self.load, self.random = cluster, load, random
        self.peers = random.sample(cluster.peers, len(cluster.peers))
        self.some_peers = self.peers[: random.randint(1, len(self.peers) - 1)]
        self.find_leader()

    def find_leader(self):
        self.leader = self.cluster.leader()
        self.followers = [node for node in self.cluster.grantors if node is not self.leader]
        self.random.shuffle(self.followers)
        self.minority = len(self.followers) // 2

    def wait(self, longest=1.0):
        time.sleep(self.random.uniform(0, longest))

    def stop(self, nodes, ways=(Node.kill, Node.power_off, Node.pause)):
        for node in nodes:
            self.random.choice(ways)(node)

    def isolate(self, nodes, both_ways=True):
        """Cuts nodes off from the other grantors, and perhaps from the administrator's commands."""
        others = ips(node for node in self.cluster.grantors if node not in nodes)
        outside = ips(peer for peer in self.peers if peer not in nodes)
        outside += [self.cluster.console_ip] * (self.random.random() < 0.7)
        inside = ips(node for node in nodes if node in self.cluster.grantors)
        self.cluster.cut((ips(nodes), others), (inside, outside), both_ways=both_ways)

    @contextmanager
    def without_majority(self, peers):
        """Records that these peers cannot reach a majority while the block runs."""
        start = time.monotonic_ns()
        yield
        numbers = [self.cluster.peers.index(peer) for peer in peers]
        self.cluster.note("no_majority", start=start, end=time.monotonic_ns(), peers=numbers)

    def island(self):
        return [self.leader, *self.followers[: self.minority - 1], *self.some_peers]

    def add(self):
        newcomer = self.cluster.new_grantor()
        self.cluster.admin.must("grantor", "add", newcomer.endpoint)
        self.cluster.grantors.append(newcomer)
        self.cluster.note("add", node=newcomer.name)
        return newcomer

    def remove(self, node):
        self.cluster.admin.must("grantor", "remove", node.key)
        self.cluster.grantors.remove(node)
        self.cluster.note("remove", node=node.name)

    def spoil_disk(self, node):
        self.stop([node], [Node.kill, Node.power_off])
        self.random.choice([Node.put_back_old_disk, Node.empty_disk])(node)

    def meanwhile(self, change):
        """Runs `change` while peers fail and capabilities are revoked."""
        with ThreadPoolExecutor(1) as pool:
            changing = pool.submit(change)
            self.wait(0.1)
            self.stop(self.some_peers[:2])
            self.load.revoke()
            return changing.result()

    @kind
    def leader_cut_off_with_peers(self):
        self.isolate(self.island())
        with self.without_majority(self.some_peers):
            self.load.revoke()
            self.wait(2)

    @kind
    def leader_cut_off_and_frozen_with_peers(self):
        """They wake after the revocations, and still believe that the leader leads."""
        island = self.island()
        self.isolate(island)
        with self.without_majority(self.some_peers):
            self.stop(island, [Node.pause])
            self.load.revoke()
            for node in island:
                node.start()
            time.sleep(1.5)

    @kind
    def only_checks_tell_of_revocations(self) -> None:
        """The peers reach one grantor, which gets no entries. The other voters may restart."""
        for restarts in (False, True):
            self.find_leader()
            asker, *voters = self.followers
            jobs = self.load.start_steady_jobs() + self.load.start_steady_jobs()
            time.sleep(2)
            behind = ips([asker, *self.peers])
            self.cluster.cut(([self.leader.ip], behind), (ips(voters), ips(self.peers)))
            self.cluster.cut(([self.cluster.console_ip], [asker.ip]))
            self.load.revoke_all(jobs)
            before = asker.figure("grantor_checks_total")
            for voter in voters * restarts:
                voter.kill()
                voter.start()
            time.sleep(2)
            self.cluster.note("checked", checks=asker.figure("grantor_checks_total") - before)
            self.cluster.heal()

    @kind
    def leader_advances_then_dies_with_peers(self):
        """The cut keeps its last advances out of the log."""
        self.load.rush(self.load.counted[:1] + self.load.doomed[-2:])
        self.cluster.cut(([self.leader.ip], ips(self.followers)))
        self.wait(0.1)
        self.stop([self.leader], [Node.kill, Node.power_off])
        self.stop(self.some_peers)
        self.load.revoke(2)
        for peer in self.some_peers:
            peer.start()
        self.load.revoke()

    @kind
    def new_jobs_read_as_the_leader_dies(self) -> None:
        """The log has the delegations, and perhaps nothing of their first reads."""
        jobs = [self.load.start_job(cap) for cap in self.load.doomed if cap.reads == 10**6]
        self.cluster.cut(([self.leader.ip], ips(self.followers)))
        self.load.rush(jobs)
        self.wait(0.1)
        self.stop([self.leader, *self.some_peers[:2]])
        self.load.revoke_all(jobs[-2:])

    @kind
    def peers_stop_cleanly_as_the_leader_falls(self):
        self.load.rush(self.load.counted[:1] + self.load.doomed[-2:])
        self.cluster.cut(([self.leader.ip], ips(self.followers)))
        with ThreadPoolExecutor() as pool:
            stopping = pool.map(Node.terminate, self.some_peers)
            self.wait(0.1)
            self.stop([self.leader])
            self.load.revoke()
            list(stopping)

    @kind
    def leader_dies_with_every_peer(self):
        self.stop([self.leader, *self.peers], [Node.kill])
        for peer in self.peers:
            peer.start()
        self.wait(0.5)
        self.load.revoke()

    @kind
    def leaders_fall_in_turn(self):
        """Paused peers sleep through several leaders."""
        self.cluster.cut(([self.leader.ip], ips(self.followers)))
        self.stop(self.some_peers[:1], [Node.pause])
        for _ in range(3):
            self.stop([self.leader], [Node.kill, Node.pause])
            self.cluster.reconnect()
            self.load.revoke(2)
            self.leader.start()
            self.find_leader()

    @kind
    def one_way_cuts(self):
        sides = [[self.leader.ip], ips(self.followers + self.some_peers)]
        self.random.shuffle(sides)
        self.cluster.cut(sides, both_ways=False)
        self.load.revoke(3)
        self.cluster.reconnect()
        sides = [ips(self.cluster.grantors), ips(self.some_peers)]
        self.random.shuffle(sides)
        self.cluster.cut(sides, both_ways=False)
        with self.without_majority(self.some_peers):
            self.wait(0.5)
            self.load.revoke()
            self.wait()

    @kind
    def deaf_peers_hear_late(self):
        """They renounce grants that then arrive. The leader falls before it commits the last."""
        deafen = (ips(self.cluster.grantors), ips(self.some_peers))
        for cap in self.load.counted[:5]:
            self.cluster.cut(deafen, both_ways=False)
            self.load.rush([cap])
            time.sleep(self.random.uniform(0.1, 0.4))
            self.cluster.reconnect()
            self.load.revoke(1)
            self.wait(0.5)
        self.cluster.cut(deafen, ([self.leader.ip], ips(self.followers)), both_ways=False)
        self.load.rush(self.load.doomed)
        self.wait(0.3)
        self.stop([self.leader])
        self.load.revoke()

    @kind
    def faults_overlap(self):
        """Each step has little time to be recovered from, and a majority is often missing."""
        nodes = self.cluster.grantors + self.peers
        with ThreadPoolExecutor(1) as pool:
            revoking = pool.submit(lambda: [(self.wait(), self.load.revoke(1)) for _ in range(6)])
            for _ in range(12):
                cut_off = self.random.sample(nodes, self.random.randint(1, 4))
                rest = [node for node in nodes if node not in cut_off]
                self.cluster.cut((ips(cut_off), ips(rest)), both_ways=self.random.random() < 0.5)
                self.wait(0.15)
                stopped = self.random.sample(nodes, self.random.randint(0, 2))
                self.stop(stopped, [Node.kill, Node.pause])
                self.wait(0.3)
                self.cluster.reconnect()
                for node in stopped:
                    node.start()
                self.wait(0.6)
            self.cluster.heal()
            revoking.result()

    @kind
    def no_majority(self):
        everyone = ips(self.cluster.grantors)
        self.cluster.cut((everyone, everyone))
        with self.without_majority(self.peers):
            self.load.rush(self.load.doomed)
            self.stop(self.some_peers[:1], [Node.kill])
            self.some_peers[0].start()
            self.load.try_to_revoke(self.load.doomed[0])
            self.wait()

    @kind
    def no_majority_beside_the_leader_twice(self) -> None:
        """It goes on answering, and no peer fails."""
        for _ in range(2):
            self.find_leader()
            self.stop(self.followers[: self.minority + 1], [Node.kill, Node.pause])
            with self.without_majority(self.peers):
                time.sleep(5)
            self.cluster.heal()
            time.sleep(2)

    @kind
    def bursts_follow_top_ups(self) -> None:
        """Each count has run out at the peer that then gets the burst."""
        caps, peer = self.load.issue(20), self.random.randrange(len(self.cluster.copies))
        for cap in caps:
            self.load.order(cap, peer, *RUSH)
        for cap in caps:
            until("the end of a count", lambda cap=cap: self.load.is_spent(cap))
            time.sleep(0.3)
            self.load.order(cap, peer, 0, 0)
            time.sleep(0.3)
            self.load.top_up(cap, 1000)
            self.load.order(cap, peer, 400, 500)
        self.load.counted += caps
        time.sleep(1)

    @kind
    def power_cut_with_bad_disks(self):
        bad = self.random.sample(self.cluster.grantors, self.minority)
        for node in bad:
            node.back_up()
        self.cluster.heal()
        self.load.revoke()
        self.stop(self.cluster.grantors + self.some_peers, [Node.power_off])
        for node in bad:
            self.spoil_disk(node)

    def forgetful_majority(self, change):
        """Only the leader keeps some revocations. The others meet without it first."""
        for node in self.cluster.grantors:
            node.back_up()
            self.cluster.heal()
        self.find_leader()
        behind, bad = self.followers[: self.minority], self.followers[self.minority :]
        self.stop(behind, [Node.kill, Node.power_off])
        change()
        self.load.revoke()
        self.stop([node for node in self.cluster.grantors if node not in behind], [Node.kill])
        for node in bad:
            self.spoil_disk(node)
        for node in bad + behind:
            node.start()
        time.sleep(1.5)
        self.load.try_to_revoke(self.load.doomed[0])

    @kind
    def bad_disks_meet_those_left_behind(self):
        self.forgetful_majority(lambda: None)

    @kind
    def bad_disks_never_heard_of_a_newcomer(self):
        self.forgetful_majority(self.add)
        self.cluster.heal()
        self.remove(node := self.random.choice(self.cluster.grantors))
        node.power_off()

    @kind
    def leader_replaced(self):
        self.add()
        self.meanwhile(lambda: self.remove(self.leader))
        self.wait()
        self.leader.power_off()

    @kind
    def dead_member_replaced(self):
        dead = self.random.choice([self.leader, self.followers[0]])
        dead.power_off()
        self.meanwhile(lambda: (self.remove(dead), self.add()))

    @kind
    def leader_dies_during_a_change(self):
        def interrupt(change):
            self.find_leader()
            with ThreadPoolExecutor(1) as pool:
                changing = pool.submit(change)
                self.wait(0.15)
                self.stop([self.leader], [Node.kill, Node.pause])
                self.wait(0.5)
                self.leader.start()
                self.load.revoke(3)
                changing.result()

        interrupt(self.add)
        self.cluster.heal()
        leaver = self.random.choice(self.cluster.grantors)
        interrupt(lambda: self.remove(leaver))
        leaver.power_off()

    @kind
    def leader_removed_while_cut_off(self):
        self.isolate([self.leader, *self.some_peers])
        with self.without_majority(self.some_peers):
            self.load.revoke(2)
            self.remove(self.leader)
            self.add()
            self.load.revoke()
        self.cluster.heal()
        self.leader.power_off()

    @kind
    def removed_member_returns_with_old_disk(self):
        """It finds a member that missed the removal, and peers, while the rest are away."""
        ghost, behind = self.leader, self.followers[0]
        ghost.back_up()
        self.cluster.heal()
        self.add()
        self.cluster.heal()
        self.stop([behind], [Node.kill, Node.power_off])
        self.remove(ghost)
        self.load.revoke()
        self.stop([ghost], [Node.kill, Node.power_off])
        ghost.put_back_old_disk()
        rest = [node for node in self.cluster.grantors if node is not behind]
        self.cluster.cut((ips(rest), ips([ghost, behind, *self.some_peers])))
        with self.without_majority(self.some_peers):
            ghost.start()
            behind.start()
            time.sleep(2)
        self.cluster.heal()
        ghost.power_off()

    @kind
    def addresses_change(self):
        def move(node):
            self.stop([node], [Node.kill, Node.power_off])
            node.ip = self.cluster.new_ip(node.site)
            node.start()
            self.cluster.admin.must("grantor", "add", node.endpoint)
            self.cluster.note("move", node=node.name)

        self.meanwhile(lambda: move(self.leader))
        self.cluster.heal()
        move(self.followers[0])

    def busy_mergers(self) -> list[Node]:
        """Waits until batches go through mergers, and returns those peers."""

        def merged() -> int:
            return self.leader.figure("grantor_merged_batches_total")

        def look() -> list[Node]:
            self.find_leader()
            before = merged()
            time.sleep(0.3)
            batches = merged() - before
            mergers = [peer for peer in self.peers if peer.figure("peer_merging")] * (batches > 0)
            if mergers:
                self.cluster.note("merged", batches=batches, nodes=[it.name for it in mergers])
            return mergers

        return until("batches that go through mergers", look)

    def strike_mergers(self, strike: Callable[[list[Node]], None]) -> None:
        """Strikes one merger, all of them, and either of those with the leader."""
        for how_many, with_leader in [(1, False), (None, False), (1, True), (None, True)]:
            self.cluster.restart_grantors(merging=True)
            busy = self.load.issue(10**6)
            self.load.rush(busy)
            self.cluster.note("merger_fault")
            mergers = self.busy_mergers()[:how_many]
            strike(mergers + [self.leader] * with_leader)
            self.load.revoke_all(busy[:1])
            self.load.revoke(1)
            self.wait(0.5)
            self.cluster.heal()
            self.load.revoke_all(busy)
            for cap in busy:
                self.load.pace(cap, [], (0, 0))
        self.cluster.restart_grantors(merging=False)

    @kind
    def mergers_die(self) -> None:
        self.strike_mergers(lambda nodes: self.stop(nodes, [Node.kill, Node.power_off]))

    @kind
    def mergers_freeze(self) -> None:
        """They wake after the revocations, with batches and notices still in hand."""
        self.strike_mergers(lambda nodes: self.stop(nodes, [Node.pause]))

    @kind
    def mergers_cut_off(self) -> None:
        """From their members, from the grantors, or from both, and perhaps only one way."""

        def cut_off(nodes: list[Node]) -> None:
            grantors = self.cluster.grantors
            far = self.random.choice([self.peers, grantors, self.peers + grantors])
            sides = [ips(nodes), ips(node for node in far if node not in nodes)]
            self.random.shuffle(sides)
            leader = (ips(node for node in nodes if node in grantors), ips(self.followers))
            self.cluster.cut(sides, leader, both_ways=self.random.random() < 0.5)

        self.strike_mergers(cut_off)

    @kind
    def mergers_lie(self) -> None:
        """Of any two mergers, one lies. Members soon give up on seats, so leaders take turns."""
        liars, untold, deadline = self.peers[1:], set(LIES), time.monotonic() + PATIENCE_S
        self.cluster.restart_peers(liars, lies="frames")
        while untold and time.monotonic() < deadline:
            self.cluster.restart_grantors(merging=True)
            self.find_leader()
            busy, start = self.load.issue(10**6), time.monotonic_ns()
            self.load.rush(busy)
            time.sleep(1)
            self.load.revoke(2)
            self.load.revoke_all(busy[:1])
            time.sleep(0.5)
            batches = self.leader.figure("grantor_merged_batches_total")
            self.load.revoke_all(busy)
            untold -= Record.read(self.cluster.folder, "liar-*").lies(start).keys()
            self.cluster.note("lying", start=start, caps=[cap.id for cap in busy], batches=batches)
            for cap in busy:
                self.load.pace(cap, [], (0, 0))
        self.cluster.restart_peers(liars)
        self.cluster.restart_grantors(merging=False)

    @kind
    def relays_fail(self) -> None:
        """No peer can be dialled, so every read passes one of two relays."""

        def relayed() -> int:
            return sum(relay.figure("relay_relayed_bytes_total") for relay in relays)

        names = [f"relay-{next(self.cluster.numbers)}" for _ in range(2)]
        relays = [self.cluster.admit(name, "--relay") for name in names]
        for relay in relays:
            relay.role = ["relay"]
            relay.start()
            until("a relay", lambda relay=relay: "relaying" in relay.log.read_text())
        self.cluster.restart_peers(self.peers, hidden=True)
        busy = self.load.issue(10**6) + self.load.issue(10**6, None, "--follow")
        counted = self.load.issue(self.random.randint(330, 600))
        self.load.counted += counted
        for cap in busy + counted:
            self.load.pace(cap, ["any"], RUSH)
        for relay, caps in zip(relays, [busy[::2], busy[1::2]], strict=True):
            least = relayed() + FILE_BYTES
            until("reads that pass a relay", lambda least=least: relayed() > least)
            self.cluster.note("relay_fault", node=relay.name)
            self.stop([relay], [Node.kill, Node.pause])
            self.load.revoke_all(caps)
            self.wait()
            relay.start()
        for relay in relays:
            self.cluster.admin.must("remove", relay.name)
            relay.process.kill()
            relay.process.wait()
        self.cluster.restart_peers(self.peers)

    @kind
    def peers_fail_and_a_copy_rots(self):
        mirror = self.random.choice(self.cluster.copies[1:])
        copies = [path for path in (mirror.home / "mirrors/reel").rglob("*") if path.is_file()]
        for path in (path for path in copies if path.stat().st_size == FILE_BYTES):
            with open(path, "r+b") as copy:
                copy.seek(self.random.randrange(FILE_BYTES // 2))
                copy.write(self.random.randbytes(FILE_BYTES // 4))
            self.cluster.note("rot", node=mirror.name)
        for _ in range(3):
            peer = self.random.choice([peer for peer in self.peers if peer is not mirror])
            self.stop([peer])
            self.load.revoke(2)
            peer.start()
            self.wait(0.5)
