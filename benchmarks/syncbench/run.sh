B=$(dirname $0)/target/release/syncbench
for r in 1 2 3; do for d in /dev/shm /tmp; do for m in thread follow pinned inline uring uring-direct thread-direct; do echo -n "$d $m "; $B $m $d ${1:-1500}; done; done; cut -d' ' -f1 /proc/loadavg; done
