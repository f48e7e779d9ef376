"""Times first-seen image calls through each library, in alternating rounds on one local cluster."""

import argparse
import contextlib
import os
import statistics

from driver_process import LIBRARIES, Driver, list_edges, start_driver, start_test_cluster

BLOB_SIZES = {"64 KiB": 64 << 10, "512 KiB": 512 << 10, "2 MiB": 2 << 20}


def measure_median_ms(driver: Driver, byte_count: int, call_count: int) -> float:
    command_id = driver.send_command("measure", "/test/discard-blob", byte_count, call_count)
    reply = driver.wait_for_reply(command_id)
    assert reply.kind == "times", reply
    return statistics.median(map(int, reply.fields)) / 1000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--libraries", default=",".join(LIBRARIES))
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--calls", type=int, default=100, help="calls in each round")
    arguments = parser.parse_args()
    with start_test_cluster() as cluster, contextlib.ExitStack() as stack:
        drivers = {
            library: stack.enter_context(start_driver(library, list_edges(library, cluster)))
            for library in arguments.libraries.split(",")
        }
        print("| Blob | Library | Median of each round (ms) | Median |\n|---|---|---|---|")
        for label, byte_count in BLOB_SIZES.items():
            medians: dict[str, list[float]] = {library: [] for library in drivers}
            for _ in range(1 + arguments.rounds):
                for library, driver in drivers.items():
                    medians[library].append(measure_median_ms(driver, byte_count, arguments.calls))
            # The first round warms up caches and just-in-time compilers.
            for library, (_, *values) in medians.items():
                rounds = " ".join(f"{value:.2f}" for value in values)
                print(f"| {label} | {library} | {rounds} | {statistics.median(values):.2f} |")
    print(f"\nLoad average: {os.getloadavg()[0]:.1f} on {os.cpu_count()} cores")


if __name__ == "__main__":
    main()
