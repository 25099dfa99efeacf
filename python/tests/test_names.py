"""A share's name, while the device's grants come and go."""

import random
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster
from fsspec.callbacks import Callback

from countdown import CountdownFileSystem, DeniedError, ExhaustedError, ReplacedError

SHOTS = ["ep1/a", "ep1/b", "ep2/a"]
FILES = [f"{shot}/f.{number}.exr" for shot in SHOTS for number in (1, 2, 3)]


class Show:
    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster, self.folder = cluster, folder
        self.name = f"show-{next(cluster._numbers)}"
        self.publish("first")

    def publish(self, take: str, files: list[str] = FILES) -> None:
        for path in files:
            (self.folder / path).parent.mkdir(parents=True, exist_ok=True)
            (self.folder / path).write_text(f"{take} {path}")
        self.cluster.run("admin", "share", self.folder, "--name", self.name)

    def grant(self, path: str, reads: int = 500, follows: bool = True, to: str = "agent-1") -> str:
        words = ["--to", to, "--path", path, "--reads", reads, *["--follow"] * follows]
        return str(self.cluster.run("admin", "grant", self.name, *words)[0]["id"])

    def revoke(self, cap: str) -> None:
        self.cluster.run("admin", "revoke", cap, "--wait")


@pytest.fixture
def show(cluster: Cluster, source: Path) -> Show:
    return Show(cluster, source)


def soon(holds: Callable[[], object]) -> None:
    def attempt() -> None:
        assert holds()

    Cluster.eventually(attempt, AssertionError)


def raises(kind: type[Exception], call: Callable[[], object]) -> bool:
    try:
        call()
    except kind:
        return True
    return False


def test_a_revoked_shot_never_seems_absent(show: Show, fs: CountdownFileSystem) -> None:
    cap, shot = show.grant("ep1/a"), f"{show.name}/ep1/a"
    show.grant("ep1/b")
    assert len(fs.glob(f"{shot}/*.exr")) == 3
    show.revoke(cap)
    soon(lambda: raises(DeniedError, lambda: fs.cat_file(f"{shot}/f.1.exr")))
    for path in shot, f"{shot}/f.2.exr":
        assert raises(DeniedError, lambda: fs.exists(path))  # noqa: B023
    assert raises(DeniedError, lambda: fs.glob(f"{show.name}/ep1/*/*.exr"))
    assert fs.cat_file(f"{show.name}/ep1/b/f.1.exr") == b"first ep1/b/f.1.exr"
    assert not fs.exists(f"{show.name}/ep1/b/f.9.exr") and not fs.exists(f"{show.name}/ep2")

    show.grant("ep1")
    soon(lambda: not raises(DeniedError, lambda: fs.cat_file(f"{shot}/f.1.exr")))
    assert not fs.exists(f"{shot}/f.9.exr")


def test_a_call_does_not_go_on_under_a_grant_of_another_version(
    show: Show, fs: CountdownFileSystem, tmp_path: Path
) -> None:
    # With so few reads nothing is read ahead.
    caps = [show.grant("ep1", reads=15, follows=False)]

    class Halfway(Callback):
        def call(self, *_: object, **__: object) -> None:
            if self.value == 6 and caps:
                show.publish("second")
                show.grant("ep1", follows=False)
                show.revoke(caps.pop())

    with pytest.raises((ReplacedError, DeniedError)):
        fs.get(f"{show.name}/ep1", str(tmp_path / "copy"), recursive=True, callback=Halfway())
    assert {it.read_text().split()[0] for it in (tmp_path / "copy").rglob("*.exr")} == {"first"}
    assert fs.cat_file(f"{show.name}/ep1/b/f.3.exr") == b"second ep1/b/f.3.exr"


def test_a_later_grant_is_found(show: Show, fs: CountdownFileSystem) -> None:
    show.grant("ep1/a/f.#.exr@1-3", reads=1)
    with fs.open(f"{show.name}/ep1/a/f.1.exr") as early:
        second = f"{show.name}/ep1/a/f.2.exr"
        assert raises(ExhaustedError, lambda: fs.cat_file(second))
        show.grant("ep1/a")
        soon(lambda: not raises(ExhaustedError, lambda: fs.cat_file(second)))
        show.grant("ep1/b")
        soon(lambda: fs.exists(f"{show.name}/ep1/b/f.1.exr"))
        show.grant("ep2")
        soon(lambda: fs.ls(show.name, detail=False) == [f"{show.name}/ep1", f"{show.name}/ep2"])
        assert early.read() == b"first ep1/a/f.1.exr"


def test_more_frames_of_a_granted_sequence_deny_nothing(
    show: Show, fs: CountdownFileSystem
) -> None:
    show.grant("ep1/a/f.#.exr@1-1")
    assert len(fs.ls(f"{show.name}/ep1/a")) == 1
    show.grant("ep1/a/f.#.exr@2-3")
    soon(lambda: len(fs.ls(f"{show.name}/ep1/a", refresh=True)) == 3)
    assert fs.ls(show.name, detail=False) == [f"{show.name}/ep1"]


def test_a_later_grant_that_makes_the_name_doubtful_stops_only_its_own_paths(
    show: Show, fs: CountdownFileSystem
) -> None:
    show.grant("ep1", follows=False)
    assert fs.exists(f"{show.name}/ep1/a/f.1.exr")
    show.grant("ep2", follows=False)
    soon(lambda: raises(ValueError, lambda: fs.exists(f"{show.name}/ep2")))
    assert fs.cat_file(f"{show.name}/ep1/b/f.1.exr") == b"first ep1/b/f.1.exr"


def outcome(read: Callable[[], bytes]) -> Any:
    try:
        return read()
    except FileNotFoundError:
        return "not_found"
    except ExhaustedError:
        return "exhausted"


def await_version(fs: CountdownFileSystem, cap: str, number: int) -> None:
    def is_there() -> bool:
        with fs._requests.gateway(cap) as gateway:
            reply = gateway.get("?stat", None, None)
            reply.read()
        return reply.headers["countdown-version"] == str(number)

    soon(is_there)


@pytest.mark.parametrize("seed", range(3))
def test_a_name_gives_and_costs_what_the_ids_do(cluster: Cluster, show: Show, seed: int) -> None:
    """Two devices get the same grants. One reads by name, and the other by each path's own id."""
    dice = random.Random(seed)
    paths = [dice.choice([shot, f"{shot}/f.#.exr@1-2"]) for shot in SHOTS]
    # Under 16 units nothing is read ahead, so the cost does not depend on timing.
    counts = [dice.choice([1, 2, 4, 15]) for _ in SHOTS]
    named, plain = (
        [show.grant(path, count, to=to) for path, count in zip(paths, counts, strict=True)]
        for to in ("agent-1", "agent-2")
    )
    by_name, by_id = (CountdownFileSystem(home=cluster.home(it)) for it in ("agent-1", "agent-2"))
    newest = 1
    try:
        for step in range(30):
            path = dice.choice(FILES)
            cap = plain[FILES.index(path) // 3]
            if dice.random() < 0.1:
                show.publish(f"take-{step}", [dice.choice(FILES)])
                newest += 1
                await_version(by_name, show.name, newest)
                for each in plain:
                    await_version(by_id, each, newest)
            got = outcome(lambda: by_name.cat_file(f"{show.name}/{path}"))  # noqa: B023
            assert got == outcome(lambda: by_id.cat_file(f"{cap}/{path}")), step  # noqa: B023
    finally:
        by_name.close()
        by_id.close()
    assert list(map(cluster.served, named)) == list(map(cluster.served, plain))
