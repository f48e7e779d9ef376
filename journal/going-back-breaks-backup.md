# After going back to 0.6.0, its `backup` and `restore` failed

**Found by** an independent tester (a model).

**Symptom.** After an upgrade, one `delete` and the manual's return to 0.6.0, both commands called a line of `restore-log-v1.txt` damaged.

**Cause.** Release 0.7.0 appends another record format to that log. The procedure put back the nodes' directories, but not the operator's.

**Fix.** The procedure now copies `nearfield-cluster/` before the new release's `init`, and puts it back. The operator repeats the later
deletions and revocations anyway.

**Rejected.** A second log file would hide new deletions from 0.7.0, to which a cluster may return, and from operators who copy the log.

**Test.** The corrected procedure was run with the binary of 0.6.0, and both commands succeeded. The project's tests have no old binary.
