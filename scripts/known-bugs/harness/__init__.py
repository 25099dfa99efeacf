"""What the scripts share. Each is played by `scripts/known-bugs/run`.

Most use the cluster of `countdown up`, which is exported here. `by_hand` founds a group that can be
restored or upgraded, and `lab` plays a scenario. The other modules have steps and faults.
"""

from .play import (
    CHECKOUT,
    CONTROL,
    IP,
    SetUp,
    Verdict,
    fill,
    need,
    old_program,
    places_of,
    said,
    system,
    until,
    why,
)
from .studio import Studio, frames, main

__all__ = [
    "CHECKOUT",
    "CONTROL",
    "IP",
    "SetUp",
    "Studio",
    "Verdict",
    "fill",
    "frames",
    "main",
    "need",
    "old_program",
    "places_of",
    "said",
    "system",
    "until",
    "why",
]
