"""Gateways and delegations last exactly as long as they should."""

import errno
import multiprocessing
import os
import pickle
import resource
import shutil
import signal
import socket
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from queue import Queue
from threading import Thread

import pytest
from conftest import PATIENCE_SECONDS, Cluster

import countdown
from countdown import CountdownFileSystem, DeniedError, ExhaustedError, UnavailableError, _gateway


def gateways_of(cap):
    pids = []
    for arguments in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if f"gateway\0--allow-other\0--\0{cap}".encode() in arguments.read_bytes():
                pids.append(int(arguments.parent.name))
    return pids


def test_threads_share_one_gateway_that_outlives_them(cluster, share, fs):
    cap = share({"f": b"x"})
    with ThreadPoolExecutor(8) as pool:
        assert set(pool.map(lambda _: CountdownFileSystem().cat(f"{cap}/f"), range(32))) == {b"x"}
    assert fs.cat(f"{cap}/f") == b"x"
    assert (len(gateways_of(cap)), cluster.served(cap)) == (1, 1)
    fs.close()
    assert gateways_of(cap) == []


def test_a_gateway_keeps_no_folder_of_its_interpreter(share, fs):
    cap = share({"f": b"x"})
    fs.ls(cap)
    assert os.readlink(f"/proc/{gateways_of(cap)[0]}/cwd") == "/"


def test_a_killed_gateway_is_replaced(cluster, share, fs):
    cap = share({"f": b"x"})
    fs.ls(cap)
    os.kill(gateways_of(cap)[0], signal.SIGKILL)
    assert cluster.eventually(lambda: fs.cat(f"{cap}/f"), UnavailableError) == b"x"


def test_a_killed_interpreter_leaves_no_gateway(cluster, share):
    cap = share({"f": b"x"})
    script = f"""
import fsspec, os, signal
fsspec.open("countdown://{cap}/f").open()
os.kill(os.getpid(), signal.SIGKILL)"""
    assert subprocess.run([sys.executable, "-c", script]).returncode == -signal.SIGKILL

    def none_is_left():
        assert gateways_of(cap) == []

    cluster.eventually(none_is_left, AssertionError)


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_forked_worker_and_its_parent_both_read_an_open_file(share, fs):
    content = os.urandom(3 << 20)
    path = f"{share({'f': content})}/f"
    with fs.open(path) as file:
        worker = multiprocessing.get_context("fork").Process(
            target=lambda: sys.exit(file.read() != content)
        )
        worker.start()
        worker.join()
        assert (worker.exitcode, file.read()) == (0, content)
    assert pickle.loads(pickle.dumps(fs)).cat(path) == content


def test_a_job_reads_its_paths_until_the_block_ends_even_by_an_error(cluster, share):
    cap = share({"sh010/f": b"1", "sh020/f": b"2"}, reads=100)
    theirs = CountdownFileSystem(home=cluster.home("agent-2"))
    lending = countdown.delegate(cap, "agent-2", reads=10, paths="sh010", wait=True)
    with pytest.raises(ZeroDivisionError), lending as job:
        assert theirs.cat(f"{job}/sh010/f") == b"1"
        assert not theirs.exists(f"{job}/sh020/f")
        raise ZeroDivisionError
    assert cluster.run("agent-1", "show", job)["state"] == "revoked"
    assert cluster.run("agent-1", "show", cap)["free"] == 99
    with pytest.raises(DeniedError):
        theirs.ls(job)
    theirs.close()


@pytest.mark.parametrize(
    ("options", "error"),
    [
        ({"reads": 101}, ExhaustedError),
        ({"reads": 0}, ValueError),
        ({}, ValueError),
        ({"reads": 1, "paths": []}, ValueError),
        ({"reads": 1, "paths": [""]}, ValueError),
    ],
)
def test_a_delegation_that_cannot_be_made_runs_no_job(share, options, error):
    cap = share({"f": b""}, reads=100)
    with pytest.raises(error), countdown.delegate(cap, "agent-2", **options):
        pytest.fail("the job ran")


def test_a_loan_that_fails_at_its_start_is_named_and_gives_way_to_the_next(cluster, share):
    cap = share({"f": b""}, reads=9)
    grantors = ["grantor-1", "grantor-2"]
    with ExitStack() as paused:
        for grantor in grantors:
            paused.callback(os.kill, cluster.pid(grantor), signal.SIGCONT)
            cluster.pause(grantor)
        with (
            pytest.raises(countdown.UnavailableError) as failure,
            countdown.delegate(cap, "agent-2", reads=9),
        ):
            pytest.fail("the job ran")
    [request] = (cluster.home("agent-1") / "requests").iterdir()
    assert request.name in str(failure.value)

    def lend_all_reads() -> None:
        with countdown.delegate(cap, "agent-2", reads=9):
            assert not request.exists()

    cluster.eventually(lend_all_reads, countdown.UnavailableError)
    assert cluster.run("agent-1", "show", cap)["free"] == 9


def rest_of(file):
    with file:
        return file.tell(), file.read()


def test_an_open_file_pickles_with_its_position(share, fs):
    cap = share({"f": b"0123456789", "empty": b""})
    with fs.open(f"{cap}/f") as file, multiprocessing.get_context("fork").Pool(1) as pool:
        assert file.read(4) == b"0123"
        assert pool.apply(rest_of, [file]) == (4, b"456789")
        assert file.read() == b"456789"
        assert rest_of(pickle.loads(pickle.dumps(file))) == (10, b"")
    with fs.open(f"{cap}/empty") as file:
        assert rest_of(pickle.loads(pickle.dumps(file))) == (0, b"")


@pytest.mark.parametrize(("options", "reads"), [({}, 1), ({"cache_type": "all"}, 2)])
def test_a_pool_raises_the_refusal_of_a_file_that_it_was_handed(share, fs, options, reads):
    cap = share({"f": b"0123456789"}, reads=reads)
    with (
        fs.open(f"{cap}/f", **options) as file,
        multiprocessing.get_context("fork").Pool(1) as pool,
        pytest.raises(ExhaustedError),
    ):
        pool.apply_async(rest_of, [file]).get(PATIENCE_SECONDS)


def test_a_proxy_in_the_environment_is_not_used(share, fs, monkeypatch):
    cap = share({"f": b"x"})
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        monkeypatch.setenv("http_proxy", f"http://127.0.0.1:{proxy.getsockname()[1]}")
        monkeypatch.setenv("no_proxy", "")
        assert fs.cat(f"{cap}/f") == b"x"


def states(cluster, cap):
    rows = cluster.run("agent-1", "audit", cap)
    children = {row["id"] for row in rows if row["action"] == "delegated"}
    return [cluster.run("agent-1", "show", child)["state"] for child in children]


def test_a_loan_to_two_devices_leaves_neither_a_capability(cluster, share):
    cap = share({"f": b""}, reads=100)
    with pytest.raises(ValueError), countdown.delegate(cap, "agent-2,peer-1", reads=1, leaves=1):
        pytest.fail("the job ran")
    assert states(cluster, cap) == ["revoked"] * 2


def test_a_lender_that_is_killed_still_revokes(cluster, share):
    cap = share({"f": b""}, reads=100)
    block = f"with countdown.delegate({cap!r}, 'agent-2', reads=1): os.kill(os.getpid(), 9)"
    lender = subprocess.run([sys.executable, "-c", f"import countdown, os\n{block}"], check=False)
    assert lender.returncode == -signal.SIGKILL

    def is_revoked():
        assert states(cluster, cap) == ["revoked"]

    cluster.eventually(is_revoked, AssertionError)


def test_a_loan_ends_at_the_homes_next_command_if_all_its_lenders_processes_are_lost(
    cluster: Cluster, share: Callable[..., str], tmp_path: Path
) -> None:
    cap = share({"f": b""}, reads=100)
    # The process that waits beside the block revokes nothing, as if it were lost too.
    binary = str(wrapped(cluster, tmp_path, 'case "$*" in *" revoke "*) exit 1;; esac'))
    loan = f"countdown.delegate({cap!r}, 'agent-2', reads=1, binary={binary!r})"
    program = f"import countdown, time\nwith {loan} as job: print(job, flush=True); time.sleep(600)"
    with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE) as lender:
        try:
            job = lender.stdout.readline().decode().strip()
            cluster.run("agent-1", "caps")
            assert cluster.run("admin", "show", job)["state"] == "live"
        finally:
            lender.kill()
    cluster.run("agent-1", "caps")
    assert cluster.run("admin", "show", job)["state"] == "revoked"
    assert not list((cluster.home("agent-1") / "requests").iterdir())


def test_a_copy_of_the_home_leaves_a_loan_to_its_lender(
    cluster: Cluster, share: Callable[..., str], tmp_path: Path
) -> None:
    cap, copy = share({"f": b"frame"}, reads=100), tmp_path / "container"
    with countdown.delegate(cap, "agent-1", reads=9) as job:
        shutil.copytree(cluster.home("agent-1"), copy, ignore=shutil.ignore_patterns("cache"))
        # Each `delegate` first revokes what is abandoned in its home.
        with countdown.delegate(cap, "agent-2", reads=1, home=copy):
            assert cluster.run("admin", "show", job)["state"] == "live"
    assert cluster.run("admin", "show", job)["state"] == "revoked"


def test_a_block_that_uses_up_its_descriptors_still_revokes(cluster, share):
    cap, limits = share({"f": b""}, reads=100), resource.getrlimit(resource.RLIMIT_NOFILE)
    with ExitStack() as files, pytest.raises(OSError) as raised:
        files.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        resource.setrlimit(resource.RLIMIT_NOFILE, (256, limits[1]))
        with countdown.delegate(cap, "agent-2", reads=1):
            while True:
                files.enter_context(open(os.devnull))
    assert (raised.value.errno, states(cluster, cap)) == (errno.EMFILE, ["revoked"])


def wrapped(cluster, tmp_path, script):
    """The program, behind a shell script that runs `script` first."""
    program = tmp_path / "program"
    program.write_text(f'#!/bin/sh\n{script}\nexec {shutil.which(cluster.binary)} "$@"\n')
    program.chmod(0o755)
    return program


def test_a_killed_lenders_loan_is_revoked_once_a_majority_answers(cluster, share, tmp_path):
    cap, tried = share({"f": b""}, reads=100), tmp_path / "tried"
    first_try_fails = f'case "$*" in *" revoke "*) mkdir {tried} && exit 6;; esac'
    binary = str(wrapped(cluster, tmp_path, first_try_fails))
    loan = f"countdown.delegate({cap!r}, 'agent-2', reads=1, binary={binary!r})"
    program = f"import countdown, os\nwith {loan}: os.kill(os.getpid(), 9)"
    subprocess.run([sys.executable, "-c", program], check=False)

    def is_revoked():
        assert (tried.exists(), states(cluster, cap)) == (True, ["revoked"])

    cluster.eventually(is_revoked, AssertionError)


def test_an_interrupt_before_the_id_is_known_still_revokes(cluster, share, tmp_path):
    cap = share({"f": b""}, reads=100)
    # It interrupts once this process sleeps, which is in the wait for the command.
    waits = f"until grep -q poll /proc/{os.getpid()}/wchan; do sleep 0.01; done"
    script = f'case "$*" in *delegate*) {waits}; kill -USR1 {os.getpid()};; esac'
    lending = countdown.delegate(cap, "agent-2", reads=1, binary=wrapped(cluster, tmp_path, script))
    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt), lending:
            pytest.fail("the job ran")
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert states(cluster, cap) == ["revoked"]


def test_a_line_before_the_gateways_address_is_passed_over(cluster, share, tmp_path):
    fs = CountdownFileSystem(binary=wrapped(cluster, tmp_path, "echo a warning >&2"))
    path, got = f"{share({'f': b'x'})}/f", Queue()
    Thread(target=lambda: got.put(fs.cat(path)), daemon=True).start()
    assert got.get(timeout=PATIENCE_SECONDS) == b"x"
    fs.close()


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_worker_that_is_forked_while_a_gateway_starts_holds_up_no_read(share, fs, monkeypatch):
    path, got = f"{share({'f': b'x'})}/f", Queue()
    worker = multiprocessing.get_context("fork").Process(target=signal.pause)
    pipe, forker, pipes = os.pipe, Thread(target=worker.start), []

    def fork_beside_the_last_pipe():
        ends = pipe()
        pipes.append(ends)
        # `Popen` makes one for the output, and one that tells it of the exec.
        if len(pipes) == 2:
            forker.start()
            # This ends early only if nothing holds the fork back.
            forker.join(1)
        return ends

    monkeypatch.setattr(os, "pipe", fork_beside_the_last_pipe)
    Thread(target=lambda: got.put(fs.cat(path)), daemon=True).start()
    try:
        assert got.get(timeout=PATIENCE_SECONDS) == b"x"
    finally:
        forker.join()
        worker.kill()


def test_a_gateway_in_use_is_not_stopped_to_make_room(cluster, share, fs, monkeypatch):
    monkeypatch.setattr(_gateway, "MAX_GATEWAYS", 2)
    content = os.urandom(3 << 20)
    caps = [share({"f": content}) for _ in range(8)]
    with ThreadPoolExecutor(len(caps)) as pool:
        assert set(pool.map(lambda cap: fs.cat(f"{cap}/f"), caps)) == {content}
    assert sum(len(gateways_of(cap)) for cap in caps) == 2


def test_a_failed_wait_is_raised_in_a_program_that_ignores_sigchld(cluster, share):
    cap = share({"f": bytes(8 << 20)}, reads=100_000, owner="peer-1")
    theirs = CountdownFileSystem(home=cluster.home("agent-2"))

    def end_a_loan_beside_a_paused_peer():
        with ExitStack() as undo:
            undo.callback(theirs.close)
            undo.callback(os.kill, cluster.pid("peer-1"), signal.SIGCONT)
            undo.callback(signal.signal, signal.SIGCHLD, signal.SIG_DFL)
            with countdown.delegate(cap, "agent-2", reads=1000, wait=True) as job:
                theirs.cat_file(f"{job}/f", 0, 4 << 20)
                cluster.pause("peer-1")
                signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        assert cluster.run("agent-1", "show", job)["outstanding"] == 0
        raise LookupError("the peer had returned its units before it was paused")

    with pytest.raises(UnavailableError, match="still held"):
        cluster.eventually(end_a_loan_beside_a_paused_peer, LookupError)
