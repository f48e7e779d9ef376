# A version's digest omits `directory`, and keys hold 48 bits of it

**Found by** the developers (models), as two limits of [qualified versions](qualified-versions.md).

**`directory`.** It decides which absolute paths in `command` name the pinned copy. `deploy` already refuses a version from another directory if that matters.
Nodes did not compare it for an installed version, so one with another `directory` served the version and opened the unpinned file at that path. Such a node
now differs, and does not serve it. Adding `directory` to the digest was rejected: it would give every version new keys, and equal code in two checkouts two versions.

If the nodes that pinned the version had such a path outside their `directory`, it names a file of the host, which no version pins.

**48 bits.** No change is needed. A key has the label beside those bits, and a map compares all 256 bits before it accepts a label again, also a label that is derived
from the digest. So within one history, two codes never share a key, whatever their bits. The bits only separate two codes that forked maps have given the *same*
label. For an explicit label that is one comparison, with a chance of 2^-48. A derived label is those bits, so forks with n and m derived versions of one function
collide with a chance of n × m × 2^-48, which is 4 in a billion for 1,000 each. More bits would change the keys of all stored results.

**Test.** `a_node_with_another_directory_does_not_serve_a_version_with_absolute_paths`.
