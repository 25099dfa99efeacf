"""What the scripts share. Each is played by `scripts/known-bugs/run`.

Most use the cluster of `countdown up`, which is exported here. `by_hand` founds a group that can be
restored or upgraded, and `lab` plays a scenario.
"""

from .play import CONTROL, IP, SetUp, Verdict, fill, need, places_of, system, until, why
from .studio import Studio, frames, main

__all__ = [
    "CONTROL",
    "IP",
    "SetUp",
    "Studio",
    "Verdict",
    "fill",
    "frames",
    "main",
    "need",
    "places_of",
    "system",
    "until",
    "why",
]
