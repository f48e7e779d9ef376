# A worker without descriptors was never replaced

**Found by** an independent tester (a model), before the release. After a worker had leaked its 1,024 descriptors, 1,214 of 1,214
calls were `unavailable`.

**Cause.** [A host's faults](host-fault-saved.md) became transient, and transient errors count only against a worker's peers.

**Fix.** The Python worker marks these errors with `local_fault`. They stay unsaved, and 16 in a row replace the worker. That also covers
a stale file handle, and deleted files that fill a disk.

**Rejected.** Exiting, which would use up requests' attempts. Counting every transient error, which would restart workers in each outage.

**Cost.** An optional key in the worker protocol, which older nodes ignore. A full disk replaces workers, at the usual limited rate.

**Tests.** `transient_errors_replace_a_lone_worker_only_if_they_are_local_faults` and
`test_a_lack_of_descriptors_is_a_local_fault_and_an_outage_is_not`.
