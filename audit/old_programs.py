"""A handler for an old release's Python module, and that release's `nearfield call` as a device."""

import hashlib
import json
import secrets
import shutil
import subprocess
from pathlib import Path

from audit.cluster import LocalCluster
from audit.functions import Declaration, format_functions_file
from audit.records import Probe
from audit.transport import Target

MODULE_FUNCTION = "/audit/module"
PACKAGE_FUNCTION = "/audit/package"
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


class OldPrograms:
    def __init__(self, cluster: LocalCluster, binary: str, python: Path, directory: Path) -> None:
        self._cluster = cluster
        self._binary = binary
        self._directory = directory.resolve()
        self._python = python.resolve()
        shutil.copytree(python / "nearfield", self._directory / "nearfield")
        (self._directory / "handler.py").write_text(MODULE_SOURCE)

    def declare_module(self) -> Declaration:
        """Declares a function that finds the Python module as if it were installed on the host."""
        paths = {"directory": str(self._directory), "environment.PYTHONPATH": str(self._python)}
        return self._declare_handler(MODULE_FUNCTION) | paths

    def deploy_package(self) -> None:
        """Deploys a function whose package contains the Python module."""
        declaration = self._declare_handler(PACKAGE_FUNCTION) | {"files": ["**/*.py"]}
        functions_file = self._directory / "functions.toml"
        functions_file.write_text(format_functions_file([declaration]))
        self._cluster.administrator.run_command("function", "deploy", str(functions_file))

    def compute_results(self, target: Target, function: str) -> dict[Path, str]:
        """Calls `function` with new images, and returns the result for each image's path."""
        results = {}
        for size in IMAGE_SIZES:
            path = self._directory / f"{secrets.token_hex(4)}.image"
            path.write_bytes(secrets.token_bytes(size))
            results[path] = self._call_function(target, function, path)
            self._record_probe("image", compute_digest(path), results[path].split(" ")[0])
        return results

    def check_saved_results(self, target: Target, function: str, results: dict[Path, str]) -> None:
        for path, result in results.items():
            self._record_probe("saved result", result, self._call_function(target, function, path))

    def _declare_handler(self, name: str) -> Declaration:
        declaration: Declaration = {"name": name, "version": "1", "kind": "worker"}
        return declaration | {"command": ["python3", "handler.py"], "blobs": ["image"]}

    def _call_function(self, target: Target, function: str, image_path: Path) -> str:
        """Returns the result, or the error output if the call fails."""
        token_path = self._directory / "device.token"
        token_path.write_text(target.tokens[0])
        params = json.dumps({"image": compute_digest(image_path)})
        command = [self._binary, "call", function, "--params", params]
        command += ["--edge", self._cluster.list_nodes("edge")[0]["ndn_address"]]
        command += ["--blob", str(image_path), "--ca-file", str(target.authority)]
        command += ["--token-file", str(token_path)]
        process = subprocess.run(command, capture_output=True, text=True)
        return process.stderr if process.returncode else process.stdout

    def _record_probe(self, name: str, expected: str, actual: str) -> None:
        probe = Probe("lifecycle", f"old client and worker module: {name}", expected, actual)
        self._cluster.recorder.append_record(probe)


def compute_digest(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()
