"""The audited functions, and where each must run."""

from pathlib import Path
from typing import NamedTuple

from audit.functions import SEARCH_PATH, Declaration

FIRST_SITE, SECOND_SITE = "main", "south"


class Function(NamedTuple):
    kind: str  # Selects its requests in `load.py`.
    home: str = ""  # Empty for `scope = "site"`.
    has_failover: bool = False
    callee: str = ""


FUNCTIONS = {
    "/audit/home": Function("short", FIRST_SITE),
    "/audit/second-home": Function("short", SECOND_SITE),
    "/audit/local": Function("short"),
    "/audit/failover": Function("short", has_failover=True),
    "/audit/home-parent": Function("parent", FIRST_SITE, callee="/audit/local"),
    "/audit/failover-parent": Function("parent", has_failover=True, callee="/audit/failover"),
    "/audit/home-plan": Function("plan", FIRST_SITE),
    "/audit/failover-plan": Function("plan", has_failover=True),
    "/audit/home-deleted": Function("deleted", FIRST_SITE),
    "/audit/failover-deleted": Function("deleted", has_failover=True),
    "/audit/home-deployed": Function("deployed", FIRST_SITE),
    "/audit/failover-deployed": Function("deployed", has_failover=True),
}
CONCURRENCY = {"short": 2, "plan": 4}


def list_function_names(sites: list[str]) -> list[str]:
    return [name for name, function in FUNCTIONS.items() if function.home in ("", *sites)]


def declare_function(history_directory: Path, name: str, version: str = "1") -> Declaration:
    function = FUNCTIONS[name]
    command = ["python3", "-S", "-m", "audit.partitions.worker", str(history_directory), version]
    declaration: Declaration = {"name": name, "version": version, "kind": "worker", **SEARCH_PATH}
    declaration |= {"command": command, "files": [], "blobs": ["input"]}
    declaration["concurrency"] = CONCURRENCY.get(function.kind, 1)
    declaration["class"] = "long" if function.kind == "plan" else "short"
    if function.callee:
        declaration["calls"] = [function.callee]
    if not function.home:
        declaration |= {"scope": "site", "failover": function.has_failover}
    elif function.home != FIRST_SITE:
        declaration["home"] = function.home
    return declaration
