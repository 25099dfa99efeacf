"""A silent gateway is told from a program that has run out of its own time."""

import signal
import socket
import threading

import pytest

from countdown import _http


@pytest.fixture
def silent():
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield server.getsockname()


def test_silence_is_a_broken_connection(silent, monkeypatch):
    monkeypatch.setattr(_http, "SILENCE_SECONDS", 0.05)
    with pytest.raises(_http.BROKEN):
        _http.Connection(*silent).get("/", None, None)


def test_a_programs_own_timeout_is_not(silent):
    def give_up(*_):
        raise TimeoutError("timed out")

    connection, usual = _http.Connection(*silent), signal.signal(signal.SIGALRM, give_up)
    try:
        with pytest.raises(TimeoutError) as raised:
            signal.setitimer(signal.ITIMER_REAL, 0.05)
            connection.get("/", None, None)
    finally:
        signal.signal(signal.SIGALRM, usual)
    assert not isinstance(raised.value, _http.BROKEN)


def test_a_reply_may_take_long_while_the_gateway_answers_others(monkeypatch):
    monkeypatch.setattr(_http, "SILENCE_SECONDS", 3)

    def serve(server):
        with server.accept()[0] as slow:
            slow.recv(999)
            for part in b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n", b"x":
                with server.accept()[0] as probe:
                    probe.recv(999)
                    probe.sendall(b"HTTP/1.0 404 Not Found\r\n\r\n")
                slow.sendall(part)

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=serve, args=[server], daemon=True).start()
        connection, body = _http.Connection(*server.getsockname()), bytearray(1)
        connection.get("/", None, None)
        assert (connection.readinto(memoryview(body)), body) == (1, b"x")
        connection.close()
