#!/usr/bin/env python3
"""Measures the rules of docs/scheduling.md, each on a new local cluster with Python workers.

Each measurement is one line of JSON. Unless a scenario says otherwise, the cluster has the default
settings: six compute nodes, each with eight short and four long slots.
"""

import argparse
import asyncio
import collections
import json
import math
import os
import statistics
from collections.abc import Callable, Iterator
from dataclasses import replace

from scheduling_traffic import (
    Connections,
    Flow,
    Reply,
    declare_function,
    run_flows,
    serve_functions,
)

NODE_COUNT = 6
Figures = dict[str, object]


def compute_percentile_ms(replies: list[Reply], share: float) -> float:
    """Counts a reply other than a result as infinitely late."""
    latencies = sorted(reply.latency if reply.code == "result" else math.inf for reply in replies)
    return round(1000 * latencies[math.ceil(share * len(latencies)) - 1], 1)


def summarize_replies(replies: list[Reply]) -> Figures:
    """Returns the reply counts, the latency of results and the promptness of refusals."""
    figures: Figures = dict(collections.Counter(reply.code for reply in replies))
    if results := [reply for reply in replies if reply.code == "result"]:
        figures["p50_ms"] = compute_percentile_ms(results, 0.5)
        figures["p99_ms"] = compute_percentile_ms(results, 0.99)
    if others := [reply for reply in replies if reply.code != "result"]:
        prompt = [reply for reply in others if reply.code == "busy" and reply.latency <= 0.05]
        figures["busy_within_50_ms"] = round(len(prompt) / len(others), 3)
        figures["refusal_p50_ms"] = round(1000 * statistics.median(r.latency for r in others), 1)
        figures["median_retry_after_s"] = statistics.median(reply.retry_after for reply in others)
    return figures


def measure_throughput(replies: list[Reply], start: float, end: float, slot_count: int) -> Figures:
    """Measures the results that arrive from `start` to `end`, and the workers' use for them."""
    results = [
        reply
        for reply in replies
        if reply.code == "result" and start <= reply.sent_at + reply.latency < end
    ]
    return {
        "results_per_s": round(len(results) / (end - start), 1),
        "utilization": round(sum(reply.work for reply in results) / (end - start) / slot_count, 3),
    } | summarize_replies([reply for reply in replies if reply.sent_at >= start])


def measure_overload(arguments: argparse.Namespace) -> Iterator[Figures]:
    """Offers 1.1, 3 and 10 times the capacity. Fast functions get fewer workers."""
    for sleep_ms, concurrency, deadline_ms in [(300, 8, 2000), (20, 2, 500), (5, 1, 500)]:
        functions = declare_function("/work", concurrency=concurrency)
        slot_count = NODE_COUNT * concurrency
        capacity = slot_count * 1000 / sleep_ms
        with serve_functions(arguments.binary, functions) as edges:
            for load in [1.1, 3, 10]:
                flow = Flow("/work", sleep_ms, deadline_ms, load * capacity, duration_s=16)
                (replies,) = run_flows(edges, flow)
                figures = {"sleep_ms": sleep_ms, "load": load, "capacity": capacity}
                yield figures | measure_throughput(replies, 6, 16, slot_count)


def measure_utilization(arguments: argparse.Namespace) -> Iterator[Figures]:
    """Saturates 48 workers of 20 ms."""
    with serve_functions(arguments.binary, declare_function("/work", concurrency=8)) as edges:
        (replies,) = run_flows(edges, Flow("/work", 20, 2000, rate=2640, duration_s=12))
        yield measure_throughput(replies, 4, 12, 48)


def measure_plans(arguments: argparse.Namespace) -> Iterator[Figures]:
    """Sends 60 plans of 90 s with 120 s deadlines to 24 slots, after one plan has run."""
    functions = declare_function("/plan", concurrency=4, **{"class": "long"})
    with serve_functions(arguments.binary, functions) as edges:
        plan = Flow("/plan", 90_000, 120_000, burst_count=1)
        run_flows(edges, plan)
        (replies,) = run_flows(edges, replace(plan, burst_count=60))
        yield summarize_replies(replies)


def compare_with_idle(edges: list[str], protected: Flow, rival: Flow) -> Figures:
    """Measures `protected` alone, and then beside `rival`."""
    (idle,) = run_flows(edges, replace(protected, duration_s=8))
    loaded, rival_replies = run_flows(
        edges, replace(protected, duration_s=16), replace(rival, duration_s=16)
    )
    return {
        "idle": summarize_replies(idle),
        "loaded": summarize_replies([reply for reply in loaded if reply.sent_at >= 1]),
        "rival": measure_throughput(rival_replies, 6, 16, NODE_COUNT * 8),
    }


def measure_flood(arguments: argparse.Namespace) -> Iterator[Figures]:
    """One device offers three times the capacity, through one edge router and through three."""
    protected = Flow("/work", 50, 2000, rate=60, devices=[2])
    with serve_functions(arguments.binary, declare_function("/work", concurrency=8)) as edges:
        for flood_edges in [[0], [0, 1, 2]]:
            flood = replace(protected, rate=2880, devices=[3], edges=flood_edges)
            yield {"edge_count": len(flood_edges)} | compare_with_idle(edges, protected, flood)


def measure_slow_function(arguments: argparse.Namespace) -> Iterator[Figures]:
    """A function of 2 s in the same class is offered three times the capacity."""
    functions = "".join(declare_function(name, concurrency=8) for name in ["/work", "/audit"])
    with serve_functions(arguments.binary, functions) as edges:
        audit = Flow("/audit", 2000, 10_000, rate=72)
        yield compare_with_idle(edges, Flow("/work", 20, 2000, rate=60), audit)


def measure_priority(arguments: argparse.Namespace) -> Iterator[Figures]:
    """The same devices offer three times the capacity at low priority."""
    high = Flow("/work", 100, 2000, rate=60, query="&priority=high")
    with serve_functions(arguments.binary, declare_function("/work", concurrency=8)) as edges:
        yield compare_with_idle(edges, high, replace(high, rate=1440, query="&priority=low"))


def measure_slow_run(arguments: argparse.Namespace) -> Iterator[Figures]:
    """One of three workers runs for 8 s, while the others can finish a burst in 0.3 s."""
    cluster = serve_functions(arguments.binary, declare_function("/work"), "--compute-nodes", "3")
    with cluster as edges:
        slow = Flow("/work", 8000, 20_000, burst_count=1, edges=[0])
        burst = Flow("/work", 50, 2000, burst_count=12, delay_s=0.5, edges=[0])
        yield summarize_replies(run_flows(edges, slow, burst)[1])


def measure_abandonment(arguments: argparse.Namespace) -> Iterator[Figures]:
    """Queues requests behind runs of 3 s, closes their connections, and looks them up later."""

    async def count_states(edge: str, query: str) -> Figures:
        connections = Connections()
        bodies = [
            json.dumps({"id": index, "sleep_ms": 10, query: 0}).encode() for index in range(6)
        ]
        calls = [connections.send_post(edge, 2, f"/v1/call/work?{query}", body) for body in bodies]
        for task in (await asyncio.wait(map(asyncio.create_task, calls), timeout=0.5))[1]:
            task.cancel()
        await asyncio.sleep(4)
        replies = [await connections.send_post(edge, 2, "/v1/lookup/work", body) for body in bodies]
        codes = [json.loads(reply).get("error", {}).get("code", "result") for reply in replies]
        return {"query": query} | dict(collections.Counter(codes))

    for query in ["detach=false", "detach=true"]:
        cluster = serve_functions(
            arguments.binary, declare_function("/work"), "--compute-nodes", "3"
        )
        with cluster as edges:
            run_flows(edges, Flow("/work", 3000, 200, burst_count=3))
            yield asyncio.run(count_states(edges[0], query))


def measure_nesting(arguments: argparse.Namespace) -> Iterator[Figures]:
    """Parents, which could take every slot, each call a child of 20 ms."""
    functions = declare_function("/parent", "parent", concurrency=8, calls=["/child"])
    functions += declare_function("/child", concurrency=8)
    with serve_functions(arguments.binary, functions) as edges:
        (replies,) = run_flows(edges, Flow("/parent", 20, 10_000, burst_count=100))
        yield {"load": "burst"} | summarize_replies(replies)
        (replies,) = run_flows(edges, Flow("/parent", 20, 2000, rate=1500, duration_s=8))
        yield {"load": "overload"} | measure_throughput(replies, 3, 8, NODE_COUNT * 8)


def measure_batching(arguments: argparse.Namespace) -> Iterator[Figures]:
    """Three workers cost 15 ms plus 0.5 ms a request, or run --onnx-model."""
    mode = arguments.onnx_model or "accelerator"
    unbatched_rate = 1000.0
    series: list[tuple[int, list[float]]] = [
        (1, [1]),
        (32, [0.05, 0.8, 1.5] if arguments.onnx_model else [0.05, 1.5, 10, 11]),
    ]
    for batch_size, loads in series:
        functions = declare_function("/work", mode, max_batch_size=batch_size)
        with serve_functions(arguments.binary, functions, "--compute-nodes", "3") as edges:
            for load in loads:
                flow = Flow("/work", 0, 2000, rate=load * unbatched_rate, duration_s=10)
                figures = measure_throughput(run_flows(edges, flow)[0], 2, 10, 3)
                yield {"max_batch_size": batch_size, "rate": round(flow.rate)} | figures
                if batch_size == 1:
                    unbatched_rate = float(str(figures["results_per_s"]))


def measure_multiplexing(arguments: argparse.Namespace) -> Iterator[Figures]:
    """One worker waits 200 ms for each of up to 1,000 requests. Then one request crashes it."""
    functions = declare_function("/work", "wait", max_requests_in_flight=1000, nodes=["compute-0"])
    with serve_functions(arguments.binary, functions, "--compute-nodes", "3") as edges:
        for rate in [2500, 4000, 7500]:
            (replies,) = run_flows(edges, Flow("/work", 200, 2000, rate=rate, duration_s=8))
            yield {"rate": rate} | measure_throughput(replies, 3, 8, 1000)
        replies, crash_replies = run_flows(
            edges,
            Flow("/work", 200, 30_000, rate=2000, duration_s=10),
            Flow("/work", -1, 30_000, burst_count=1, delay_s=3),
        )
        yield summarize_replies(replies) | {
            "crashing_request": crash_replies[0].code,
            "later_than_1_s": sum(reply.latency > 1 for reply in replies),
            "max_ms": round(1000 * max(reply.latency for reply in replies)),
        }


SCENARIOS: dict[str, Callable[[argparse.Namespace], Iterator[Figures]]] = {
    "overload": measure_overload,
    "utilization": measure_utilization,
    "plans": measure_plans,
    "flood": measure_flood,
    "slow-function": measure_slow_function,
    "priority": measure_priority,
    "slow-run": measure_slow_run,
    "abandonment": measure_abandonment,
    "nesting": measure_nesting,
    "batching": measure_batching,
    "multiplexing": measure_multiplexing,
}


def main() -> None:
    """Runs the selected scenarios."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--binary", default="nearfield")
    parser.add_argument("--onnx-model", help="an absolute path; needs onnxruntime and numpy")
    arguments = parser.parse_args()
    for name in arguments.scenarios:
        for figures in SCENARIOS[name](arguments):
            host = {"load_average": round(os.getloadavg()[0])}
            print(json.dumps({"scenario": name} | figures | host), flush=True)


if __name__ == "__main__":
    main()
