"""The checks that no scheduling delay can excuse. Each yields one verdict for each item."""

import math
import re
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from audit.canonical import compute_digest
from audit.checks.verdict import Verdict
from audit.partitions.functions import FUNCTIONS
from audit.partitions.records import Command, Exchange, History, Run

# Seconds for which a site that is cut off can miss its home's activation.
ACTIVATION_DELAY = 1.5
# Seconds after a link's return in which a site that a revocation missed must learn it.
REVOCATION_DELAY = 5

Identity = tuple[str, str, str, str]
Delivery = tuple[Exchange, Run]


def judge(time: float, evidence: object, violations: dict[str, object]) -> Verdict:
    """`violations` maps each description to whether it applies."""
    return Verdict(time, evidence, "; ".join(text for text, value in violations.items() if value))


def get_identity(run: Run) -> Identity:
    return run.function, run.version, run.digest, FUNCTIONS[run.function].home or run.site


def list_deliveries(history: History, includes_callees: bool = False) -> Iterator[Delivery]:
    for exchange in history.exchanges:
        result = exchange.result
        while result and result.get("execution") in history.runs:
            yield exchange, history.runs[result["execution"]]
            result = result.get("callee") if includes_callees else None


def group_runs(history: History) -> dict[Identity, list[Run]]:
    groups = defaultdict(list)
    for run in sorted(history.runs.values(), key=lambda run: run.started_at):
        groups[get_identity(run)].append(run)
    return groups


def get_required_site(exchange: Exchange) -> str:
    """Returns the only site that may answer, or "" if the request may fail over."""
    function = FUNCTIONS[exchange.function]
    may_fail_over = function.has_failover and exchange.method == "call"
    named_site = exchange.version.partition(",site@")[2]
    return function.home or named_site or ("" if may_fail_over else exchange.site)


def collect_derived_versions(history: History) -> dict[tuple[str, str], str]:
    """Maps each function and derived version to the version that its workers record."""
    return {
        (command.subject, derived_version): command.version
        for command in history.commands
        for derived_version in re.findall(
            r"version ([0-9a-f]{12}) of \S+ is active", command.output
        )
    }


def check_identity(history: History) -> Iterator[Verdict]:
    derived_versions = collect_derived_versions(history)
    for exchange in history.exchanges:
        if exchange.result is None:
            continue
        if not (run := history.runs.get(exchange.result.get("execution", ""))):
            yield Verdict(exchange.sent_at, exchange, "no recorded run has this result")
            continue
        digest, callee = compute_digest(exchange.params), FUNCTIONS[exchange.function].callee
        callee_run = history.runs.get(exchange.result.get("callee", {}).get("execution"))
        callee_request = callee_run and (callee_run.function, callee_run.digest, callee_run.site)
        versions = {text.split(",")[0] for text in (exchange.version, exchange.reply_version)}
        versions = {derived_versions.get((run.function, text), text) for text in versions}
        violations: dict[str, object] = {
            "another request's result": (run.function, run.digest) != (exchange.function, digest),
            "another version's result": versions - {""} != {run.version},
            "a wrong callee or site": callee and callee_request != (callee, digest, run.site),
        }
        yield judge(exchange.sent_at, (exchange, run), violations)


def check_sites(history: History) -> Iterator[Verdict]:
    for run in history.runs.values():
        if home := FUNCTIONS[run.function].home:
            yield judge(run.started_at, run, {"ran outside its home": run.site != home})
    for exchange, run in list_deliveries(history):
        site = "" if FUNCTIONS[run.function].home else run.site
        stated_sites = {exchange.reply_site, exchange.reply_version.partition(",site@")[2]}
        violations: dict[str, object] = {
            "the reply names another site": stated_sites != {site},
            "a forbidden failover": get_required_site(exchange) not in ("", run.site),
        }
        yield judge(exchange.sent_at, (exchange, run), violations)


def check_references(history: History) -> Iterator[Verdict]:
    for exchange, run in list_deliveries(history):
        if exchange.reference:
            is_foreign = history.runs[exchange.params["source"]].site != run.site
            yield judge(exchange.sent_at, exchange, {"read another site's result": is_foreign})
    for exchange in history.exchanges:
        if exchange.reference and exchange.code == "missing-blob":
            is_local = history.runs[exchange.params["source"]].site == get_required_site(exchange)
            is_missing = is_local and history.is_healthy(exchange.sent_at, exchange.ended_at)
            yield judge(exchange.sent_at, exchange, {"a saved result is missing": is_missing})


def is_deleted(history: History, run: Run, time: float) -> bool:
    """A deletion that fails covers the later runs too, until it is repeated."""
    deletions = history.list_commands("delete", run.function)
    for index, deletion in enumerate(deletions):
        completions = (item.ended_at for item in deletions[index:] if item.is_complete_in(run.site))
        if deletion.started_at < time and run.started_at < next(completions, math.inf):
            return True
    return False


def check_saved_results(history: History) -> Iterator[Verdict]:
    """Every other result of an identity, and every later run, needs a deletion."""
    first_times: dict[str, float] = defaultdict(lambda: math.inf)
    for exchange, run in list_deliveries(history, includes_callees=True):
        first_times[run.execution_id] = min(first_times[run.execution_id], exchange.ended_at)
    for runs in group_runs(history).values():
        for index, run in enumerate(runs):
            if run.execution_id in first_times:
                later_runs = [
                    r for r in runs[index + 1 :] if not is_deleted(history, run, r.started_at)
                ]
                violations: dict[str, object] = {
                    "two results": any(r.execution_id in first_times for r in later_runs),
                    "a run after the result": any(
                        r.started_at > first_times[run.execution_id] for r in later_runs
                    ),
                }
                yield judge(runs[-1].started_at, runs, violations)


def get_request(exchange: Exchange) -> tuple[str, str, str]:
    """Returns the function, the version with its site, and the parameters' digest."""
    version = exchange.reply_version or exchange.version
    return exchange.function, version, compute_digest(exchange.params)


def collect_replays(history: History) -> dict[tuple[str, str, str], Exchange]:
    replays = sorted((e for e in history.exchanges if e.is_replay), key=lambda e: e.sent_at)
    return {get_request(replay): replay for replay in replays}


def check_replay(history: History) -> Iterator[Verdict]:
    replays = collect_replays(history)
    deliveries = {run.execution_id: (exchange, run) for exchange, run in list_deliveries(history)}
    for exchange, run in deliveries.values():
        if not is_deleted(history, run, math.inf):
            replay = replays.get(get_request(exchange))
            is_lost = not replay or replay.result != exchange.result
            yield judge(run.started_at, (run, replay), {"the result is lost": is_lost})


def check_single_runs(history: History) -> Iterator[Verdict]:
    """A cancel that fails may have ended a run and not its job, which allows one more run."""
    failed_cancels = {
        compute_digest(exchange.params): exchange
        for exchange in history.exchanges
        if exchange.method == "cancel" and exchange.code not in ("cancelled", "not-found")
    }
    for runs in group_runs(history).values():
        crash_count, violations = 0, dict[str, object]()
        cancel = failed_cancels.get(runs[0].digest)
        violations["overlapping runs"] = any(run.overlapping_pid for run in runs)
        for earlier, later in pairwise(runs):
            if earlier.has_transient_error or is_deleted(history, earlier, later.started_at):
                crash_count = 0
                continue
            if cancel and not earlier.ended_at and cancel.sent_at < later.started_at:
                crash_count, cancel = 0, None
                continue
            crash_count += 1
            if crash_count > 1:
                violations["a third run"] = True
            if not history.has_outage(earlier.node, earlier.started_at, later.started_at):
                violations["a rerun without a fault of its node"] = True
        yield judge(runs[-1].started_at, runs, violations)


def check_exhaustion(history: History) -> Iterator[Verdict]:
    """A crash between a claim and its run leaves no record, so this counts faults and not runs."""
    first_times: dict[tuple[str, str], float] = {}
    for exchange in sorted(history.exchanges, key=lambda exchange: exchange.sent_at):
        request = (exchange.function, compute_digest(exchange.params))
        first_time = first_times.setdefault(request, exchange.sent_at)
        if exchange.code == "attempts-exhausted":
            nodes = [
                node
                for outage in history.list_outages(first_time, exchange.ended_at)
                for node in outage.nodes
                if node.startswith("compute")
            ]
            yield judge(exchange.sent_at, exchange, {"fewer than two crashes": len(nodes) < 2})


def check_jobs(history: History) -> Iterator[Verdict]:
    replays = collect_replays(history)
    runs: dict[str, list[Run]] = defaultdict(list)
    for run in history.runs.values():
        runs[run.digest].append(run)
    cancels = {compute_digest(e.params): e for e in history.exchanges if e.method == "cancel"}
    for job in history.exchanges:
        if job.method != "submit" or job.code not in ("queued", "running"):
            continue
        digest, replay = compute_digest(job.params), replays.get(get_request(job))
        cancel, code = cancels.get(digest), replay.code if replay else ""
        violations: dict[str, object] = {
            "ran in another site": any(run.site != get_required_site(job) for run in runs[digest])
        }
        if cancel and cancel.code == "cancelled":
            late_runs = [run for run in runs[digest] if run.started_at > cancel.ended_at]
            violations["ran after its cancellation"] = late_runs
            violations["exists after its cancellation"] = code != "not-found"
        else:
            # A cancel that fails may have taken effect.
            may_be_cancelled = cancel and cancel.code != "not-found" and code == "not-found"
            has_outcome = code in ("result", "attempts-exhausted")
            violations["is lost"] = not has_outcome and not may_be_cancelled
        yield judge(job.sent_at, (job, cancel, replay, runs[digest]), violations)


def check_deletions(history: History) -> Iterator[Verdict]:
    deliveries = sorted(list_deliveries(history), key=lambda item: -item[0].ended_at)
    first_times = {run.execution_id: exchange.ended_at for exchange, run in deliveries}
    for exchange, run in deliveries:
        for deletion in history.list_commands("delete", run.function):
            if deletion.is_complete_in(run.site) and deletion.ended_at < exchange.sent_at:
                is_stale = first_times[run.execution_id] < deletion.started_at
                evidence = (exchange, run, deletion)
                yield judge(exchange.sent_at, evidence, {"a deleted result": is_stale})


def check_activations(history: History) -> Iterator[Verdict]:
    for exchange, run in list_deliveries(history):
        if exchange.version or not (commands := history.list_commands("activate", run.function)):
            continue
        delay = 0 if exchange.site == run.site else ACTIVATION_DELAY
        versions = {"1"}
        for command in commands:
            if command.is_complete_in(run.site) and command.ended_at + delay < exchange.sent_at:
                versions = {command.version}
            elif run.site in command.sites and command.started_at < exchange.ended_at:
                versions.add(command.version)
        violation = f"the active versions are {sorted(versions)}"
        yield judge(exchange.sent_at, exchange, {violation: run.version not in versions})


def get_revocation_time(history: History, revocation: Command, site: str) -> float:
    if revocation.is_complete_in(site):
        return revocation.ended_at
    later_periods = (period for period in history.periods if period.time > revocation.ended_at)
    return next((period.time for period in later_periods), math.inf) + REVOCATION_DELAY


def check_revocations(history: History) -> Iterator[Verdict]:
    for exchange in history.exchanges:
        revocations = history.list_commands("revoke", exchange.device)
        if exchange.code == "unauthenticated":
            is_valid = all(item.started_at > exchange.ended_at for item in revocations)
            yield judge(exchange.sent_at, exchange, {"a valid token is refused": is_valid})
        elif revocations and exchange.code in ("result", "queued", "running", "cancelled"):
            times = (get_revocation_time(history, item, exchange.site) for item in revocations)
            is_revoked = min(times) < exchange.sent_at
            yield judge(exchange.sent_at, exchange, {"a revoked token is served": is_revoked})


def check_commands(history: History) -> Iterator[Verdict]:
    for command in history.commands:
        if command.may_fail:
            continue
        missed_sites = {site for site in command.sites if not command.is_complete_in(site)}
        expected_sites = set(command.sites) & set(command.unreachable_sites)
        violations: dict[str, object] = {
            f"missed {missed_sites}, expected {expected_sites}": missed_sites != expected_sites,
            "the exit code is not 1": missed_sites and command.exit_code != 1,
        }
        yield judge(command.started_at, command, violations)
