# Dividing a node's GPUs

A function's workers had identical environments, so four workers on a host with four GPUs all loaded their model on the first.

An index alone lets a function pick `index % count`, but two functions of one worker each would both pick device 0. So the node also
assigns devices: those with the fewest processes of any function. With that rule alone and one foreign process on device 1,
a function's two workers would both get device 0, so a tie goes to the device that the function itself uses least. Counting processes
ignores their memory. Asking the driver was rejected: a model's memory is unknown until it has loaded, and workers load concurrently.

An assignment belongs to the worker's index, not to its process, so a replacement cannot drift onto its neighbour's device. `gpus` is a
placement key like `labels`, outside the version's digest.

The units restrict no device. But `NoNewPrivileges` disables the setuid `nvidia-modprobe`, with which CUDA creates missing device files
after a boot, so a node with `gpus` runs it beforehand. Some distributions give those files to the groups `video` or `render`, which only
hosts with `gpus` add to the service user. Neither step has been run under systemd on a host with a GPU.

## On a real GPU

One NVIDIA H200 under Linux 6.18, in a secure local cluster. A deployed function with `gpus = 1`, two workers and batches of up to eight
ran a PyTorch matrix product and a CuPy kernel that was compiled at its start. As root and as an unprivileged user, under the namespace
and under Landlock, 100 of 100 results matched the CPU's each time, and the authority's key stayed unreadable. CUDA and CuPy wrote their
caches to `~/.nv` and `~/.cupy`, in the function's own `HOME`. The host had one device, so dividing several was tested only with made-up
names.
