# Pinning and installing Python requirements

## Problem

`tare==1.0` gave a later node `1.0+cu124`, or a wheel with a build tag. uv ran outside the sandbox and looked for
`python3` by itself, so it ran a `~/.venv` that a function had made. Nothing had bytecode, and each version had its own
installation.

## Pinning

| Option | Verdict |
|---|---|
| Refuse a line without `--hash` | Safe, but breaks every file that follows the manual of 0.4.0. |
| Download the wheels into the package | The operator's machine does not know each node's platform, and uv has no download command. |
| Resolve at each deployment, and put the result in the package only | The digest would follow the index, so a retired version could not be deployed again. |
| **Write a lock file beside the requirements** | It is an ordinary pinned file. A version that the map already has gets none, so its digest stays. |

Two wrong guesses:

- That `uv pip compile --generate-hashes` hashes everything. It gives no hash for a `--find-links` directory, so those
  wheels are hashed here.
- That hashes suffice. uv chose the later wheel with the build tag and then failed on its hash, so the new node never
  became ready. A single local wheel is now pinned by its path, and other lines use `===`. For a directory with several
wheels of one version, see [wheel-build-tag.md](wheel-build-tag.md).

## Installing

Hiding each input of uv (`.venv`, `uv.toml`, `.python-version`, the interpreter's `.pth` files) would be a list to
maintain, and the interpreter itself may be the function's. So uv runs as a program of a second runner, in the sandbox,
with one writable directory. It gets the path that the function's interpreter reports for itself.

An installation's key covers the requirements, the package's wheels and the interpreter, so an edit of the code reuses it.
Its files are linked into the node's objects, so a change of one wheel shares the others. Bytecode uses unchecked hashes,
since a shared source file has another modification time than the one that was compiled.

`import pandas` took 0.56 s of CPU in a deployed program, and 0.63 s outside with the same bytecode (medians of 6 and 5
runs on a busy host).
