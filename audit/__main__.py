"""Checks a Nearfield cluster against its documented promises; see docs/reference/audit.md."""

import asyncio
import signal
import sys
from argparse import ArgumentParser, Namespace
from dataclasses import fields
from pathlib import Path

from audit.administration import Administrator
from audit.clock import Clock
from audit.functions import SHORT_FUNCTION, declare_functions, declare_parent, format_functions_file
from audit.history import load_history
from audit.libraries import LIBRARIES
from audit.links import NdnPorts, record_links
from audit.load import STOP_FILE, LoadOptions, run_load, send_bulk_plans, send_crash_requests
from audit.local import EDGE_FAULT, FAULTS, LocalAudit, Schedule
from audit.node_crashes import serve_crash_requests
from audit.operations import OPERATIONS
from audit.probes import run_probes
from audit.process_exits import record_process_exits
from audit.records import Isolation, Phase, Recorder
from audit.replay import run_replay
from audit.report import report_history
from audit.scenarios import SCENARIOS, run_scenario
from audit.scenarios.scenario import ScenarioOptions
from audit.stores import STORE_SCENARIOS, StoreAudit
from audit.transport import Target, parse_tokens
from audit.upgrade import UPGRADE_CHECKS, UpgradeAudit


def build_parser() -> ArgumentParser:
    history, target, binary, processes, config = (ArgumentParser(add_help=False) for _ in range(5))
    history.add_argument("--history", type=Path, required=True, help="directory of the records")
    target.add_argument("--edges", required=True, help="HTTP addresses, as HOST:PORT,HOST:PORT")
    target.add_argument("--authority", type=Path, required=True, help="path of authority.pem")
    target.add_argument("--tokens", type=Path, required=True, help="file of NAME,TOKEN lines")
    binary.add_argument("--binary", default="nearfield", help="the nearfield executable")
    processes.add_argument("--processes", type=int, default=3, help="number of client processes")
    config.add_argument("--config", type=Path, required=True, help="the operator's cluster file")

    parser = ArgumentParser(prog="python3 -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    def add_command(name: str, summary: str, *parents: ArgumentParser) -> ArgumentParser:
        return commands.add_parser(name, help=summary, description=summary, parents=parents)

    local = add_command("local", "Audit a temporary cluster on this machine", binary)
    local.add_argument("--rounds", type=int, default=0, help="additional rounds of random faults")
    local.add_argument("--seed", type=int, default=0, help="selects those faults")
    faults = [*FAULTS, EDGE_FAULT, *OPERATIONS, "none"]
    local.add_argument("--faults", nargs="+", choices=faults, default=(), help="run only these")
    local.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=(), help="likewise")
    local.add_argument(
        "--libraries",
        nargs="+",
        choices=LIBRARIES,
        default=(),
        help="also send the load with these",
    )
    store = add_command("store", "Audit large stores under power losses; needs root", binary)
    store.add_argument("name", choices=STORE_SCENARIOS)
    store.add_argument("--old-binary", help="the release that `migration` starts from")
    upgrade = add_command("upgrade", "Audit an upgrade from an earlier release", binary)
    upgrade.add_argument("--old-binary", required=True, help="the old release's executable")
    upgrade.add_argument("--old-python", type=Path, required=True, help="its python/ directory")
    for command in (local, store, upgrade):
        command.add_argument("output_directory", type=Path, help="new directory for all files")
    add_command("functions", "Print the functions file of the audit's worker", history)
    load = add_command("load", "Send load and record it", history, target, processes)
    load.add_argument("--seconds", type=float, default=3600, help="or until HISTORY/stop exists")
    load.add_argument("--rate", type=float, default=100, help="short requests/s per process")
    load.add_argument("--plan-seconds", type=float, default=90, help="runtime of a full plan")
    mark = add_command("mark", "Record the start of a phase", history)
    mark.add_argument(
        "--version", default="1", help=f"active version of {SHORT_FUNCTION}; '' during a switch"
    )
    mark.add_argument("--overloaded", action="store_true", help="new work may be refused as busy")
    mark.add_argument("name", help="the phase's name in the report")
    mark.add_argument("--healthy", action="store_true", help="no request may fail or run again")
    mark.add_argument("--stopped-edges", nargs="+", default=(), help="HTTP addresses that may fail")
    mark.add_argument("--no-reruns", action="store_true", help="every executor keeps its lease")
    mark.add_argument("--rerun-within", type=float, help="seconds until lost work must run again")
    mark.add_argument("--available-after", type=float, help="seconds until `unavailable` must end")
    isolation = add_command("mark-isolation", "Record an isolation that has just ended", history)
    isolation.add_argument("nodes", nargs="+", help="the names of the isolated compute nodes")
    isolation.add_argument("--seconds", type=float, required=True, help="the isolation's duration")
    links = add_command("links", "Record the TCP counters of this machine's links", history)
    for role, port in (("zone-router", 7400), ("compute", 7500)):
        links.add_argument(f"--{role}-ports", type=int, nargs="+", default=[port], help="NDN ports")
    links.add_argument("--edges", nargs="+", default=(), help="HTTP addresses on this machine")
    links.add_argument("--seconds", type=float, default=60, help="duration of the recording")
    add_command("bulk-plans", "Send six plans of 4 s with 5 MB results", history, target)
    add_command("serve-crashes", "Kill local nodes on request, and record exits", history)
    add_command("crash", "Send two requests that kill their executors", history, target)
    add_command("replay", "Repeat every recorded request", history, target, processes)
    operator = (history, target, binary, config)
    scenario = add_command("scenario", "Aim traffic and commands at one mechanism", *operator)
    scenario.add_argument("name", choices=SCENARIOS)
    scenario.add_argument("--seconds", type=float, default=30, help="duration")
    add_command("probe", "Probe the idle cluster; revoke an edge", *operator)
    add_command("check", "Check the records of all machines", history)
    return parser


def read_target(arguments: Namespace) -> Target:
    tokens = parse_tokens(arguments.tokens.read_text())
    return Target(arguments.edges.split(","), arguments.authority, tokens)


def run_command(arguments: Namespace) -> bool:
    """Returns False if a check failed."""
    if arguments.command == "local":
        schedule = Schedule(
            arguments.rounds,
            arguments.seed,
            arguments.faults,
            arguments.scenarios,
            arguments.libraries,
        )
        if schedule.is_directed() and schedule.round_count < 1:
            sys.exit("--faults and --scenarios apply to the random rounds; pass --rounds 1 or more")
        audit = LocalAudit(arguments.binary, arguments.output_directory)
        audit.record_history(schedule)
        history = load_history(audit.cluster.history_directory, is_shared_host=True)
        for name in schedule.scenarios:
            history.probes += SCENARIOS[name].probe_states(history)
        return report_history(history, allows_unexercised=schedule.is_directed())
    if arguments.command == "store":
        if (arguments.name == "migration") != bool(arguments.old_binary):
            sys.exit("`migration` needs --old-binary, and no other scenario takes it")
        store = StoreAudit(arguments.binary, arguments.old_binary, arguments.output_directory)
        store.record_history(arguments.name)
        history = load_history(store.cluster.history_directory, is_shared_host=True)
        return report_history(history, allows_unexercised=True)
    if arguments.command == "upgrade":
        upgrade = UpgradeAudit(
            arguments.old_binary, arguments.old_python, arguments.output_directory
        )
        upgrade.record_history(arguments.binary)
        history = load_history(upgrade.cluster.history_directory, is_shared_host=True)
        return report_history(history, UPGRADE_CHECKS)
    directory = arguments.history
    match arguments.command:
        case "functions":
            declarations = [*declare_functions(directory), declare_parent(directory)]
            print(format_functions_file(declarations), end="")
        case "load":
            options = LoadOptions(
                read_target(arguments),
                directory,
                arguments.seconds,
                arguments.rate,
                arguments.plan_seconds,
            )
            (directory / STOP_FILE).unlink(missing_ok=True)
            run_load(options, arguments.processes)
        case "mark":
            arguments.time = Clock(directory).get_time()
            values = {field.name: getattr(arguments, field.name) for field in fields(Phase)}
            Recorder(directory).append_record(Phase(**values))
        case "mark-isolation":
            now, recorder = Clock(directory).get_time(), Recorder(directory)
            for node in arguments.nodes:
                recorder.append_record(Isolation(node, now - arguments.seconds, now))
        case "links":
            ports = NdnPorts(arguments.zone_router_ports, arguments.compute_ports)
            record_links(directory, ports, arguments.edges, arguments.seconds)
        case "bulk-plans":
            asyncio.run(send_bulk_plans(read_target(arguments), directory))
        case "serve-crashes":
            with serve_crash_requests(directory), record_process_exits(directory):
                signal.pause()
        case "crash":
            asyncio.run(send_crash_requests(read_target(arguments), directory))
        case "replay":
            run_replay(read_target(arguments), directory, arguments.processes)
        case "scenario":
            administrator = Administrator(arguments.binary, arguments.config)
            target = read_target(arguments)
            run_scenario(
                arguments.name, ScenarioOptions(target, directory, administrator, arguments.seconds)
            )
        case "probe":
            administrator = Administrator(arguments.binary, arguments.config)
            run_probes(read_target(arguments), directory, administrator)
        case "check":
            return report_history(load_history(directory))
    return True


if __name__ == "__main__":
    sys.exit(0 if run_command(build_parser().parse_args()) else 1)
