"""Loads a cluster of release 0.3.0, upgrades it by the changelog's steps, and uses it as before."""

import asyncio
import hashlib
import json
import secrets
import shutil
import subprocess
import time
from pathlib import Path

from audit.cluster import PROCESS_COUNT, WORKER_CONCURRENCY, LocalCluster
from audit.functions import KEYS_SINCE_0_3, Declaration, declare_functions
from audit.load import LoadOptions, send_crash_requests
from audit.records import Probe
from audit.replay import run_replay
from audit.transport import Target

UPGRADE_CHECKS = ["1a", "1b", "2a", "2c", "3a", "3b", "3c", "3d", "4a", "4b", "4c", "9"]
LOAD_DURATION = 15
MODULE_FUNCTION = "/audit/module"
# A handler for the old `nearfield.worker`, whose every execution has a different result.
MODULE_SOURCE = """\
import hashlib
import secrets

from nearfield import worker


@worker.function
def hash_image(request):
    image = request.blobs[request.params["image"]]
    return f"{hashlib.sha256(image).hexdigest()} {secrets.token_hex(8)}"


hash_image.serve()
"""
# One image that would travel with its Interest, and one that is pulled in many segments.
IMAGE_SIZES = [16 << 10, 3 << 20]


class UpgradeAudit:
    def __init__(self, old_binary: str, old_python: Path, output_directory: Path) -> None:
        self.cluster = LocalCluster(old_binary, output_directory)
        self._old_binary = old_binary
        self._directory = output_directory.resolve() / "module"
        shutil.copytree(old_python / "nearfield", self._directory / "nearfield")
        (self._directory / "handler.py").write_text(MODULE_SOURCE)

    def record_history(self, new_binary: str) -> None:
        cluster, history_directory = self.cluster, self.cluster.history_directory
        declarations = self._declare_functions()
        with cluster.run_nodes(declarations):
            target = cluster.create_target()
            cluster.mark_phase("release 0.3.0")
            self._send_load(target, has_transient_errors=False)
            asyncio.run(send_crash_requests(target, history_directory))
            cluster.wait_until_recovered()
            old_results = {path: self._call_module(target, path) for path in self._create_images()}

        cluster.binary = new_binary
        cluster.administrator.run_command("credentials", "create")
        with cluster.run_nodes(declarations):
            # The devices keep their tokens, but `up` may have chosen other ports.
            edges = [node["http_address"] for node in cluster.list_nodes("edge")]
            target = Target(edges, target.authority, target.tokens)
            cluster.mark_phase("upgraded")
            run_replay(target, history_directory, PROCESS_COUNT)
            for path, result in old_results.items():
                self._record_probe("saved result", result, self._call_module(target, path))
            for path in [*old_results, *self._create_images()]:
                digest = hashlib.sha256(path.read_bytes()).hexdigest()
                self._record_probe("image", digest, self._call_module(target, path).split()[0])
            self._send_load(target, has_transient_errors=True)

        # The second start opens the stores that the first one has migrated.
        with cluster.run_nodes(declarations):
            edges = [node["http_address"] for node in cluster.list_nodes("edge")]
            cluster.mark_phase("restarted")
            run_replay(
                Target(edges, target.authority, target.tokens), history_directory, PROCESS_COUNT
            )

    def _declare_functions(self) -> list[Declaration]:
        module: Declaration = {"name": MODULE_FUNCTION, "version": "1", "kind": "worker"}
        module |= {"command": ["python3", "handler.py"], "directory": str(self._directory)}
        return [module | {"blobs": ["image"]}] + [
            {key: value for key, value in declaration.items() if key not in KEYS_SINCE_0_3}
            for declaration in declare_functions(self.cluster.history_directory, WORKER_CONCURRENCY)
        ]

    def _send_load(self, target: Target, *, has_transient_errors: bool) -> None:
        history_directory = self.cluster.history_directory
        options = LoadOptions(target, history_directory, 600, 100, 4, has_transient_errors)
        with self.cluster.send_load(options):
            time.sleep(LOAD_DURATION)

    def _create_images(self) -> list[Path]:
        paths = [self._directory / f"{secrets.token_hex(4)}.image" for _ in IMAGE_SIZES]
        for path, size in zip(paths, IMAGE_SIZES, strict=True):
            path.write_bytes(secrets.token_bytes(size))
        return paths

    def _call_module(self, target: Target, image_path: Path) -> str:
        """Uses the old binary as a device's client."""
        token_path = self._directory / "device.token"
        token_path.write_text(target.tokens[0])
        params = json.dumps({"image": hashlib.sha256(image_path.read_bytes()).hexdigest()})
        command = [self._old_binary, "call", MODULE_FUNCTION, "--params", params]
        command += ["--edge", self.cluster.list_nodes("edge")[0]["ndn_address"]]
        command += ["--blob", str(image_path), "--ca-file", str(target.authority)]
        return subprocess.check_output([*command, "--token-file", str(token_path)], text=True)

    def _record_probe(self, name: str, expected: str, actual: str) -> None:
        probe = Probe("lifecycle", f"old client and worker module: {name}", expected, actual)
        self.cluster.recorder.append_record(probe)
