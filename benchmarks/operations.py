#!/usr/bin/env python3
"""Times an operator's tasks: deployments, repairs, restarts and the upkeep of large stores."""

import argparse

from operation_scenarios import deployment, large_store, repair, rolling_restart, soak

SCENARIOS = {
    "deployment": deployment,
    "large-store": large_store,
    "repair": repair,
    "rolling-restart": rolling_restart,
    "soak": soak,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(dest="scenario", required=True)
    for name, module in SCENARIOS.items():
        summary = str(module.__doc__).splitlines()[0]
        module.add_arguments(subparsers.add_parser(name, help=summary, description=module.__doc__))
    arguments = parser.parse_args()
    SCENARIOS[arguments.scenario].run_scenario(arguments)


if __name__ == "__main__":
    main()
