"""Stacks containers so that none must be moved to reach one that departs earlier.

A plain program that knows nothing of Nearfield. It reads
{"manifest": {"containers": [{"id", "weight_kg", "departure"}, ...]}, "max_tiers": 5} on stdin, and
prints {"stacks": [[id, ...], ...]} with each stack from the bottom up.
"""

import bisect
import json
import random
import sys
from operator import itemgetter
from typing import TypedDict

DEFAULT_MAX_TIERS = 5


class Container(TypedDict):
    id: str
    weight_kg: float
    departure: str


def plan_stacks(
    containers: list[Container], max_tiers: int, generator: random.Random | None = None
) -> list[list[str]]:
    """Puts each container on the lightest one that is no lighter and departs no earlier.

    With `generator`, it chooses at random among the three lightest.
    """
    if max_tiers < 1:
        raise ValueError(f"max_tiers must be at least 1, got {max_tiers}")
    stacks: list[list[str]] = []
    # The stacks below max_tiers, sorted by the weight of their top container.
    open_stacks: list[tuple[float, list[str]]] = []
    for container in sorted(containers, key=itemgetter("departure", "weight_kg"), reverse=True):
        index = bisect.bisect_left(open_stacks, container["weight_kg"], key=itemgetter(0))
        if index < len(open_stacks):
            if generator:
                index = generator.randrange(index, min(index + 3, len(open_stacks)))
            _, stack = open_stacks.pop(index)
        else:
            stack = []
            stacks.append(stack)
        stack.append(container["id"])
        if len(stack) < max_tiers:
            bisect.insort(open_stacks, (container["weight_kg"], stack), key=itemgetter(0))
    return stacks


def main() -> None:
    try:
        params = json.load(sys.stdin)
        max_tiers = params.get("max_tiers", DEFAULT_MAX_TIERS)
        stacks = plan_stacks(params["manifest"]["containers"], max_tiers)
    except KeyError as error:
        sys.exit(f"invalid input: the field {error} is missing")
    except (TypeError, ValueError) as error:
        sys.exit(f"invalid input: {error}")
    print(json.dumps({"stacks": stacks}))


if __name__ == "__main__":
    main()
