"""Moves this directory to the front of `sys.path`, so that no other `sitecustomize` hides its own.

Python imports `encodings` before `site`, and searches PYTHONPATH before the standard library. This
module replaces itself with the standard one. No codec exists yet, so it imports nothing else.
"""

import sys

# `__file__` and the entries of `sys.path` may spell the parent directories differently.
directory_name = "/".join(__file__.split("/")[-3:-1])
own_entries = [entry for entry in sys.path if directory_name in entry]
sys.path[:] = [entry for entry in sys.path if entry not in own_entries]
replaced_module = sys.modules.pop(__name__)
__import__(__name__)
sys.path[:0] = own_entries[:1]
