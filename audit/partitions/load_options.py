"""What the runner passes to the process of a zone's devices."""

from dataclasses import dataclass

DEFAULT_DEVICE = "crane"


@dataclass
class LoadOptions:
    history_directory: str
    authority: str
    tokens: dict[str, str]  # By device.
    zone: str
    sites: dict[str, str]  # By zone, as the two address lists.
    ndn_edges: dict[str, list[str]]
    http_edges: dict[str, list[str]]
    functions: list[str]
    rate: float
    is_replay: bool
