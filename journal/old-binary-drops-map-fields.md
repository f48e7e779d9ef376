# A controller or a command of 0.7.0 dropped fields of the map

**Found by** an independent tester (a model), in the first upgrade node by node between two real releases.

**Symptom.** At protocol version 2, a controller that was started with 0.7.0 could still join and lead. The old `backup` command also read the map. Both dropped the
field that ends a deletion at its command's start, and 8 of 28 and 12 of 32 results that had been saved during a `delete` were computed again.

**Cause.** A controller checked its peer's version only when a link opened, and it has no map just after its start. Nothing stopped an old controller from
opening its own disk, and commands sent no protocol version.

**Fix.** From protocol version 2 on, the controller's state file has a format number that 0.7.0 refuses. The peer's version is checked at every frame, which
covers a controller with an empty disk. Commands send their protocol version, and controllers refuse a lower one than the map's.

A check between controllers alone was not enough, since all of them can be started with the old binary together.

**Tests.** `the_format_excludes_release_0_7_0_from_protocol_version_2_on` and `command_of_an_earlier_protocol_version_gets_no_map`. The check at every frame has none of its own.
