"""The two layouts, and the faults of each. A fault affects `zone`, and ends before it returns."""

import json
import signal
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

from audit.partitions.cluster import Node, send_signal
from audit.partitions.functions import FUNCTIONS, SECOND_SITE
from audit.partitions.network import Host, Link, add_reverse_links, list_links
from audit.partitions.records import Command
from audit.partitions.runner import HEALTHY_DURATION, Runner

WITNESS_ZONE = "office"
# In seconds. The first three are the documented limits.
SITE_DETECTION_TIME = 2
ROOM_RECOVERY_TIME = 15
LINK_RECOVERY_TIME = 25
FAULT_DURATION = 20
LEASE_DURATIONS = (7, 12)

# A command's record and its arguments.
Invocation = tuple[Command, list[object]]


def get_other_zone(runner: Runner, zone: str) -> str:
    return next(other for other in runner.sites if other != zone)


def list_links_from(runner: Runner, zone: str) -> set[Link]:
    other_hosts = runner.list_zone_hosts(get_other_zone(runner, zone))
    return list_links(runner.list_zone_hosts(zone), other_hosts)


def choose_compute_node(runner: Runner, zone: str) -> Node:
    return runner.random.choice(runner.cluster.list_nodes(zone, "compute"))


def flap_links(runner: Runner, choices: list[set[Link]], longest_cut: float) -> None:
    end_time = time.monotonic() + FAULT_DURATION
    while time.monotonic() < end_time:
        with runner.cut_links(runner.random.choice(choices)):
            time.sleep(runner.random.uniform(0.2, longest_cut))
        time.sleep(runner.random.uniform(0.2, 2))


def pause_node(runner: Runner, node: Node) -> None:
    """Stops the supervisor and the node, or also its workers, until about the end of its lease."""
    pids = runner.cluster.list_pids(node)[: runner.random.choice((2, None))]
    with runner.record_outage([node]):
        send_signal(pids, signal.SIGSTOP)
        time.sleep(runner.random.uniform(*LEASE_DURATIONS))
        send_signal(pids, signal.SIGCONT)


def restart_node(runner: Runner, node: Node, has_empty_disk: bool = False) -> None:
    with runner.record_outage([node]):
        runner.cluster.kill_nodes([node])
        if has_empty_disk:
            runner.cluster.erase_disk(node)
        runner.cluster.start_nodes([node])


def mark_partition(runner: Runner, name: str, faulty_zone: str = "") -> None:
    own_paths = [f"{zone}>{site}" for zone, site in runner.sites.items()]
    working_paths = [path for path in own_paths if not path.startswith(f"{faulty_zone}>")]
    cut_paths = [path for path in runner.list_paths() if path not in own_paths]
    runner.mark_period(name, 0, working_paths, cut_paths)


def cut_wan(runner: Runner, zone: str) -> None:
    with runner.cut_links(add_reverse_links(list_links_from(runner, zone))):
        mark_partition(runner, "partition")
        time.sleep(FAULT_DURATION)


def cut_wan_one_way(runner: Runner, zone: str) -> None:
    with runner.cut_links(list_links_from(runner, zone)):
        mark_partition(runner, "one-way partition")
        time.sleep(FAULT_DURATION / 2)


def flap_wan(runner: Runner, zone: str) -> None:
    runner.mark_period("flapping", 0, [f"{zone}>{site}" for zone, site in runner.sites.items()])
    links = list_links_from(runner, zone)
    flap_links(runner, [links, add_reverse_links(links), add_reverse_links(links) - links], 4)


def lose_site(runner: Runner, zone: str) -> None:
    other_site = runner.sites[get_other_zone(runner, zone)]
    with runner.power_off(runner.cluster.list_nodes(zone)):
        working_paths = [f"{origin}>{other_site}" for origin in runner.sites]
        cut_paths = [path for path in runner.list_paths() if path not in working_paths]
        runner.mark_period("site lost", SITE_DETECTION_TIME, working_paths, cut_paths)
        time.sleep(FAULT_DURATION / 2)


def lose_site_compute(runner: Runner, zone: str) -> None:
    """The site's routers keep running, so they choose the failover instead of the devices."""
    nodes, other_site = runner.cluster.list_nodes(zone, "compute"), get_other_zone(runner, zone)
    with runner.record_outage(nodes):
        runner.cluster.kill_nodes(nodes)
        working_paths = [f"{origin}>{runner.sites[other_site]}" for origin in runner.sites]
        runner.mark_period("site without compute nodes", SITE_DETECTION_TIME, working_paths)
        time.sleep(FAULT_DURATION / 2)
        runner.cluster.start_nodes(nodes)


def crash_in_partition(runner: Runner, zone: str) -> None:
    with runner.cut_links(add_reverse_links(list_links_from(runner, zone))):
        mark_partition(runner, "crashes in a partition", zone)
        for role in ("compute", "zone-router", "controller", "edge"):
            time.sleep(2)
            restart_node(runner, runner.random.choice(runner.cluster.list_nodes(zone, role)))
        runner.cluster.run_command("status", "--site", runner.sites[zone], "--wait", "2m")
        restart_node(runner, choose_compute_node(runner, zone), has_empty_disk=True)
        time.sleep(5)


def pause_in_partition(runner: Runner, zone: str) -> None:
    with runner.cut_links(add_reverse_links(list_links_from(runner, zone))):
        mark_partition(runner, "pause in a partition", zone)
        time.sleep(2)
        pause_node(runner, choose_compute_node(runner, zone))
        time.sleep(3)


def restart_site_in_partition(runner: Runner, zone: str) -> None:
    """Every node of the site starts without having heard of the other site."""
    nodes, site = runner.cluster.list_nodes(zone), runner.sites[zone]
    with runner.cut_links(add_reverse_links(list_links_from(runner, zone))):
        mark_partition(runner, "restart in a partition", zone)
        with runner.record_outage(nodes):
            runner.cluster.kill_nodes(nodes)
            runner.cluster.start_nodes(nodes)
        runner.cluster.run_command("status", "--site", site, "--wait", "2m", "--await-repairs")
        time.sleep(HEALTHY_DURATION)
        mark_partition(runner, "partition after a restart")
        time.sleep(HEALTHY_DURATION)


def cut_wan_partially(runner: Runner, zone: str) -> None:
    """One zone router loses the other site, and keeps its own."""
    router = runner.random.choice(runner.cluster.list_nodes(zone, "zone-router"))
    links = {link for link in list_links_from(runner, zone) if link[0] is router.host}
    with runner.cut_links(add_reverse_links(links)):
        runner.mark_period("partial partition", SITE_DETECTION_TIME, runner.list_paths())
        time.sleep(FAULT_DURATION / 2)


def run_commands(runner: Runner, commands: list[Invocation]) -> None:
    with ThreadPoolExecutor(len(commands)) as pool:
        list(pool.map(lambda item: runner.record_command(item[0], *item[1]), commands))


def repeat_commands(runner: Runner, commands: list[Invocation]) -> None:
    runner.wait_for_recovery()
    for command, _ in commands:
        command.unreachable_sites, command.may_fail = (), False
    run_commands(runner, commands)


def build_commands(runner: Runner, has_derived_versions: bool = False) -> list[Invocation]:
    """Returns deployments, deletions and a revocation, each with its arguments."""
    commands: list[Invocation] = []
    for name, function in FUNCTIONS.items():
        sites = [function.home] if function.home else runner.list_sites()
        if function.kind == "deleted":
            arguments: list[object] = ["delete", name, "--function-version", "1", "--yes"]
            commands.append((Command("delete", name, "1", runner.list_sites()), arguments))
        elif function.kind == "deployed":
            version = next(runner.versions)
            path = runner.write_functions_file([name], version, has_derived_versions)
            arguments = ["function", "deploy", path, "--activate"]
            commands.append((Command("activate", name, version, sites), arguments))
    if runner.revocable_devices:
        device = runner.revocable_devices.pop()
        revocation = Command("revoke", device, sites=runner.list_sites())
        commands.append((revocation, ["credentials", "revoke", device]))
    return commands


def run_commands_in_partition(runner: Runner, zone: str) -> None:
    """The operator cannot reach `zone`, and repeats the commands after the partition."""
    # A new explicit `version` is refused while a site is unreachable.
    commands = build_commands(runner, has_derived_versions=True)
    with runner.cut_links(runner.list_isolating_links(runner.list_zone_hosts(zone))):
        mark_partition(runner, "commands in a partition")
        for command, _ in commands:
            command.unreachable_sites = [runner.sites[zone]]
        run_commands(runner, commands)
        time.sleep(3)
    repeat_commands(runner, commands)


def activate_in_one_site(runner: Runner, zone: str) -> None:
    runner.mark_healthy("activation in one site")
    name, version = "/audit/failover-deployed", next(runner.versions)
    runner.cluster.run_command("function", "deploy", runner.write_functions_file([name], version))
    for site in (runner.sites[zone], runner.sites[get_other_zone(runner, zone)]):
        command = Command("activate", name, version, [site])
        runner.record_command(command, "function", "activate", name, version, "--site", site)
        time.sleep(3)


def lose_room(runner: Runner, zone: str) -> None:
    with runner.power_off(runner.cluster.list_nodes(zone)):
        runner.mark_period("room lost", ROOM_RECOVERY_TIME, runner.list_paths())
        time.sleep(FAULT_DURATION + 3)


def lose_room_and_disk(runner: Runner, zone: str) -> None:
    """The room returns at any stage of the other's recovery, with one empty compute disk."""
    with runner.power_off(runner.cluster.list_nodes(zone)):
        runner.mark_period("room and disk lost")
        time.sleep(runner.random.uniform(1, ROOM_RECOVERY_TIME))
        for node in (
            choose_compute_node(runner, zone),
            *runner.cluster.list_nodes(zone, "controller"),
        ):
            runner.cluster.erase_disk(node)


def cut_off_room(runner: Runner, zone: str) -> None:
    links = runner.list_isolating_links(runner.list_zone_hosts(zone))
    with runner.record_outage(runner.cluster.list_nodes(zone)), runner.cut_links(links):
        paths = runner.list_paths([get_other_zone(runner, zone)])
        runner.mark_period("room cut off", ROOM_RECOVERY_TIME, paths)
        time.sleep(FAULT_DURATION + 3)


def cut_room_links(runner: Runner, name: str, links: set[Link]) -> None:
    """The controllers choose the room that continues."""
    with runner.record_outage(runner.cluster.nodes), runner.cut_links(links):
        runner.mark_period(name)
        time.sleep(LINK_RECOVERY_TIME)
        report = json.JSONDecoder().raw_decode(runner.cluster.try_command("status", "--json")[1])[0]
        nodes = (node for node in report["nodes"] if node["role"] == "compute")
        zones = {node["zone"] for node in nodes if node["state"] == "ready"}
        # The devices of the other room reach no compute node.
        runner.mark_period(f"{name}, recovered", 0.1, runner.list_paths(sorted(zones)))
        time.sleep(HEALTHY_DURATION)


def cut_between_rooms(runner: Runner, zone: str) -> None:
    cut_room_links(runner, "rooms separated", add_reverse_links(list_links_from(runner, zone)))


def cut_between_rooms_one_way(runner: Runner, zone: str) -> None:
    cut_room_links(runner, "rooms separated one way", list_links_from(runner, zone))


def flap_rooms(runner: Runner, zone: str) -> None:
    """Cuts off any of the three locations in turn, for up to a lease and a half."""
    runner.mark_period("flapping")
    zones = (*runner.sites, WITNESS_ZONE)
    choices = [runner.list_isolating_links(runner.list_zone_hosts(zone)) for zone in zones]
    with runner.record_outage(runner.cluster.nodes):
        flap_links(runner, choices, ROOM_RECOVERY_TIME)


def lose_rooms_in_turn(runner: Runner, zone: str) -> None:
    """The second room is lost before the first has caught up."""
    runner.mark_period("rooms lost in turn")
    for lost_zone in (zone, get_other_zone(runner, zone)):
        with runner.power_off(runner.cluster.list_nodes(lost_zone)):
            time.sleep(runner.random.uniform(5, FAULT_DURATION))
        time.sleep(runner.random.uniform(0, 3))


def lose_witness(runner: Runner, zone: str) -> None:
    nodes = runner.cluster.list_nodes(WITNESS_ZONE)
    with runner.power_off(nodes):
        runner.mark_period("witness lost", 0, runner.list_paths())
        time.sleep(FAULT_DURATION * 0.7)
        for node in nodes:
            runner.cluster.erase_disk(node)


def lose_room_and_restart_witness(runner: Runner, zone: str) -> None:
    """The witness loses its disk while only it and one room run, and the other room returns."""
    with runner.power_off(runner.cluster.list_nodes(zone)):
        runner.mark_period("room and witness's disk lost")
        time.sleep(runner.random.uniform(1, ROOM_RECOVERY_TIME))
        restart_node(runner, runner.cluster.list_nodes(role="witness")[0], has_empty_disk=True)
        time.sleep(5)


def pause_across_lease(runner: Runner, zone: str) -> None:
    runner.mark_period("pause")
    pause_node(runner, choose_compute_node(runner, zone))


def restart_with_empty_disk(runner: Runner, zone: str) -> None:
    runner.mark_period("empty disk")
    restart_node(runner, choose_compute_node(runner, zone), has_empty_disk=True)
    time.sleep(3)


def run_commands_without_hosts(runner: Runner, hosts: list[Host], can_activate: bool) -> None:
    """Their zone's devices still reach `hosts`. A command that succeeds must hold for them too."""
    commands, nodes = build_commands(runner), runner.cluster.nodes
    peers = {runner.cluster.operator, *(node.host for node in nodes)} - set(hosts)
    links = add_reverse_links(list_links(hosts, peers))
    with runner.record_outage([n for n in nodes if n.host in hosts]), runner.cut_links(links):
        runner.mark_period(f"commands with {len(hosts)} hosts cut off")
        for command, _ in commands:
            command.may_fail = not (can_activate and command.action == "activate")
        run_commands(runner, commands)
        time.sleep(3)
    repeat_commands(runner, commands)


def run_commands_without_host(runner: Runner, zone: str) -> None:
    run_commands_without_hosts(runner, [choose_compute_node(runner, zone).host], can_activate=True)


def run_commands_without_room(runner: Runner, zone: str) -> None:
    hosts = [node.host for node in runner.cluster.list_nodes(zone, "compute")]
    run_commands_without_hosts(runner, hosts, can_activate=False)


Fault = Callable[[Runner, str], None]
LAYOUT_FAULTS: dict[str, dict[str, Fault]] = {
    "sites": {
        "partition": cut_wan,
        "commands-in-partition": run_commands_in_partition,
        "lose-site": lose_site,
        "crash-in-partition": crash_in_partition,
        "flap": flap_wan,
        "lose-compute": lose_site_compute,
        "one-way": cut_wan_one_way,
        "partial": cut_wan_partially,
        "restart-in-partition": restart_site_in_partition,
        "pause-in-partition": pause_in_partition,
        "commands-without-host": run_commands_without_host,
        "activate-in-one-site": activate_in_one_site,
    },
    "rooms": {
        "lose-room": lose_room,
        "cut-off-room": cut_off_room,
        "pause": pause_across_lease,
        "lose-room-and-disk": lose_room_and_disk,
        "lose-witness": lose_witness,
        "flap": flap_rooms,
        "lose-room-and-witness-disk": lose_room_and_restart_witness,
        "cut-between-rooms": cut_between_rooms,
        "one-way": cut_between_rooms_one_way,
        "lose-rooms-in-turn": lose_rooms_in_turn,
        "empty-disk": restart_with_empty_disk,
        "commands-without-host": run_commands_without_host,
        "commands-without-room": run_commands_without_room,
    },
}


def start_layout(runner: Runner, layout: str) -> None:
    """The second site joins a cluster without site names, under load."""
    if layout == "rooms":
        runner.start_hosts(["east", "east", "west", "west", f"{WITNESS_ZONE} witness"])
        return
    runner.start_hosts(["quay"] * 3)
    runner.mark_healthy("adding a site")
    with runner.send_load():
        time.sleep(HEALTHY_DURATION)
        runner.start_hosts([f"{SECOND_SITE}/yard"] * 3)


def record_history(runner: Runner, layout: str, fault_names: Sequence[str], rounds: int) -> None:
    """Each round injects every fault, and the next round injects it in the other zone."""
    with runner.cluster.supervise_nodes():
        start_layout(runner, layout)
        zones, offset = list(runner.sites), runner.random.randrange(2)
        runner.mark_healthy()
        with runner.send_load():
            time.sleep(HEALTHY_DURATION)
            for round_index in range(rounds):
                for index, name in enumerate(fault_names):
                    zone = zones[(offset + round_index + index) % 2]
                    runner.mark_period(f"start of {name} in {zone}")
                    LAYOUT_FAULTS[layout][name](runner, zone)
                    runner.wait_for_recovery()
        runner.replay_requests()
