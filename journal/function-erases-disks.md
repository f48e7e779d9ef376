# A function could erase disks through the control socket

An independent tester (a model) had a sandboxed function run `nearfield fault restart-empty` under `nearfield up`. It erased
all three compute disks.

**Cause.** The control socket accepted any process of its owner, and functions run as that user.

**Fix.** `up` gets the peer's process ID from the kernel, and refuses a descendant of its own that has `no_new_privs`, or a
peer that it cannot identify. A sandboxed process can shed neither property.

**Alternatives.** Hiding the socket does nothing under Landlock, whose rules do not cover `connect`. A secret could be
captured by a function that replaces the socket.

**Other sockets.** With credentials, all four roles answered a function's requests for the map, the request log and metrics
with 401, with and without its token. Without credentials a cluster trusts every process on its host, functions included. By
reading: nothing reads the sockets that serve as locks, and a function that finds systemd's notification socket can send to
it.

**Cost.** A few reads of `/proc` for each command, not measured. The messages are unchanged.

**Test.** `a_function_of_a_secure_cluster_opens_no_key_and_no_store`.
