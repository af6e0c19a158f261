"""The budget for hedges. A hedge is a copy of a slow write that is sent to another replica, the rival.

When the whole cluster is slow, no hedge wins and each only adds load. So the gap between hedges doubles until one
does win.
"""

import math

MAX_DOUBLINGS = 6


class HedgeBudget:
    """Decides when a client may hedge, and which replica is the rival. The caller does the locking."""

    def __init__(self, unit: float, others: int) -> None:
        self._unit = unit
        self._others = others
        self._last_at = -math.inf
        # How many hedges have been sent since one won, or since a long time without any.
        self._unrewarded = 0
        self._sent = 0

    def take(self, now: float) -> int | None:
        """Takes one hedge, if there is one. Returns how many places after the replica in use the rival comes."""
        units = (now - self._last_at) / self._unit
        if not self._others or units < 2 ** min(self._unrewarded, MAX_DOUBLINGS):
            return None
        if units >= 2 ** (MAX_DOUBLINGS + 1):
            self._unrewarded = 0
        self._last_at = now
        self._unrewarded += 1
        self._sent += 1
        return 1 + (self._sent - 1) % self._others

    def reward(self) -> None:
        """Records that the last hedge found a faster replica."""
        self._unrewarded = 0
