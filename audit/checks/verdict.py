"""What a check yields, and the measurement tolerances of all checks."""

from typing import NamedTuple

from audit.history import History
from audit.records import Call

# The kernel's timestamp resolution and the scheduling of an edge router, in seconds.
DELIVERY_TOLERANCE = 0.02
SHARED_HOST_DELIVERY_TOLERANCE = 0.2


class Verdict(NamedTuple):
    """One checked item. `violation` is empty if the promise held."""

    time: float
    evidence: object
    violation: str = ""
    note: str = ""  # Set if the promise held only with a measured allowance.


def get_host_lag(history: History, client_lag: float) -> float:
    """On a shared host, the edge router may have lacked CPU time for as long as the client."""
    return client_lag if history.is_shared_host else 0


def get_delivery_tolerance(history: History, call: Call) -> float:
    tolerance = SHARED_HOST_DELIVERY_TOLERANCE if history.is_shared_host else DELIVERY_TOLERANCE
    return tolerance + get_host_lag(history, call.client_lag)
