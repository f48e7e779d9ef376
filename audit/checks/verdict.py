"""What a check yields, and the measurement tolerances of all checks."""

from typing import NamedTuple

# The largest assumed difference between two machines' clocks, in seconds.
CLOCK_TOLERANCE = 0.1
# The time allowed between an edge router's timer and the client's socket, in seconds.
DELIVERY_TOLERANCE = 0.2


class Verdict(NamedTuple):
    """One checked item. `violation` is empty if the promise held."""

    time: float
    evidence: object
    violation: str = ""
