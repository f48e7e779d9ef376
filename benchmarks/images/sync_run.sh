
export PATH=$PWD/target/release:$PWD/benchmarks/images/target/release:$PATH
run() { for v in $(shuf -e $3); do taskset -c $1 python3 benchmarks/images/sync_cost.py $v $2 --seconds 4 $4 2>&1 | tail -1; done; }
(run 0-15 /tmp "base uring uring-direct" "--rate 2400 --worker-count 32"; N=3 run 0-7 /tmp "base uring-direct" "--rate 1200 --worker-count 8 --run-ms 3") &
run 16-31 /dev/shm "base uring uring-direct" "--rate 2400 --worker-count 32"
wait
