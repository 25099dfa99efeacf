"""Tells threads and asyncio tasks apart."""

import asyncio
import threading
import uuid
from weakref import WeakKeyDictionary

_NAMES: WeakKeyDictionary[object, str] = WeakKeyDictionary()


def caller() -> str:
    """Names the running asyncio task, or else the thread. No name is used again."""
    try:
        task = asyncio.current_task()
    except RuntimeError:
        task = None
    return _NAMES.setdefault(task or threading.current_thread(), uuid.uuid4().hex)
