"""Audits two sites or two rooms under partitions; see docs/reference/audit.md."""

import signal
import sys
from argparse import ArgumentParser
from pathlib import Path

from audit.partitions.faults import LAYOUT_FAULTS, record_history
from audit.partitions.records import load_history
from audit.partitions.report import report_history
from audit.partitions.runner import Runner


def build_parser() -> ArgumentParser:
    parser = ArgumentParser(prog="python3 -m audit.partitions", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    for layout, faults in LAYOUT_FAULTS.items():
        command = commands.add_parser(layout, help=f"Record and check a history of two {layout}")
        command.add_argument("--binary", default="nearfield", help="the nearfield executable")
        command.add_argument("--faults", nargs="+", choices=faults, default=list(faults))
        command.add_argument("--rounds", type=int, default=2, help="repetitions of each fault")
        command.add_argument("--seed", type=int, default=0, help="selects nodes and durations")
        command.add_argument("--rate", type=float, default=80, help="requests/s in each zone")
    commands.add_parser("check", help="Check the history of an earlier run")
    for command in commands.choices.values():
        command.add_argument("output_directory", type=Path, help="directory for all files")
    return parser


if __name__ == "__main__":
    options = build_parser().parse_args()
    if options.command != "check":
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        runner = Runner(options.binary, options.output_directory, options.seed, options.rate)
        record_history(runner, options.command, options.faults, options.rounds)
    sys.exit(0 if report_history(load_history(options.output_directory / "history")) else 1)
