"""Hosts in separate network namespaces, and a router between them that can drop packets."""

import subprocess
from collections.abc import Iterable
from itertools import product


class Namespace:
    """Exists until the audit's process exits."""

    def __init__(self) -> None:
        command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        self._holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not (self._holder.stdout and self._holder.stdout.readline()):
            raise PermissionError("`unshare --net` failed; run the audit as root")
        self.pid = self._holder.pid

    def build_command(self, *arguments: object) -> list[str]:
        return ["nsenter", f"--net=/proc/{self.pid}/ns/net", *map(str, arguments)]

    def run_ip_commands(self, *commands: str) -> None:
        text = "".join(f"{command}\n" for command in commands)
        subprocess.run(self.build_command("ip", "-batch", "-"), input=text, text=True, check=True)


class Host(Namespace):
    def __init__(self, address: str, zone: str) -> None:
        super().__init__()
        self.address, self.zone = address, zone


Link = tuple[Host, Host]  # The sender and the receiver.


def list_links(sources: Iterable[Host], destinations: Iterable[Host]) -> set[Link]:
    return {link for link in product(sources, destinations) if link[0] is not link[1]}


def add_reverse_links(links: set[Link]) -> set[Link]:
    return links | {(destination, source) for source, destination in links}


class Network:
    def __init__(self) -> None:
        self.hosts: list[Host] = []
        self._router = Namespace()
        self._cut_links: set[Link] = set()
        forwarding = "echo 1 > /proc/sys/net/ipv4/ip_forward"
        subprocess.check_call(self._router.build_command("sh", "-c", forwarding))

    def add_host(self, zone: str) -> Host:
        subnet, interface = f"10.0.{len(self.hosts)}", f"host{len(self.hosts)}"
        host = Host(f"{subnet}.1", zone)
        self._router.run_ip_commands(
            f"link add name {interface} type veth peer name uplink netns {host.pid}",
            f"address add {subnet}.254/24 dev {interface}",
            f"link set dev {interface} up",
        )
        host.run_ip_commands(
            "link set dev lo up",
            f"address add {host.address}/24 dev uplink",
            "link set dev uplink up",
            f"route add default via {subnet}.254",
        )
        self.hosts.append(host)
        return host

    def set_cut_links(self, links: set[Link]) -> None:
        """Drops the packets of exactly `links`, without an ICMP error or a TCP reset."""
        changes = {"add": links - self._cut_links, "delete": self._cut_links - links}
        self._router.run_ip_commands(
            *(
                f"rule {action} from {source.address} to {destination.address} blackhole"
                for action, changed_links in changes.items()
                for source, destination in changed_links
            )
        )
        self._cut_links = set(links)
