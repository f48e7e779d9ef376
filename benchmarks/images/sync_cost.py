
import sys, os, glob, collections, json, time
import compare
from compare import *
variant, directory = sys.argv[1:3]; del sys.argv[1:3]
os.environ["NF_SYNC"] = variant
os.environ["TMPDIR"] = tempfile.tempdir = directory
arguments = parse_arguments()
os.sched_setaffinity(0, SERVER_CORES)
import image_servers
image_servers.COMPUTE_COUNT = int(os.environ.get("N", 6))
case = CASES["4x16KiB-tls"]
def tasks(cluster):
    for path in glob.glob("/proc/[0-9]*/task/*/comm"):
        try:
            if open(path).read().strip() != "store-sync": continue
            pid, tid = int(path.split("/")[2]), int(path.split("/")[4])
            if str(cluster.directory) in open(f"/proc/{pid}/cmdline").read(): yield pid, tid
        except OSError: pass
def sample(pairs):
    c = collections.Counter()
    for pid, tid in pairs:
        for name, t in (("loop", pid), ("sync", tid)):
            v = open(f"/proc/{pid}/task/{t}/schedstat").read().split()
            c[name] += int(v[0]) / 1e3; c[name + "_sw"] += int(v[2])
        c["writes"] += sum(1 for _ in ()) + int(open(f"/proc/{pid}/task/{tid}/io").read().split("syscw:")[1].split()[0])
    return c
def kworkers():
    c = {}
    for path in glob.glob("/proc/[0-9]*/comm"):
        try:
            name = open(path).read()
            if name.startswith("kworker"): c[path] = [int(x) for x in open(path[:-4] + "schedstat").read().split()]
        except OSError: pass
    return c
with run_cluster("nearfield", case, arguments) as cluster:
    pairs = list(tasks(cluster)); assert len(pairs) == image_servers.COMPUTE_COUNT
    if variant.startswith("pinned"):
        for i, pair in enumerate(pairs):
            for t in pair: os.sched_setaffinity(t, [SERVER_CORES[i % len(SERVER_CORES)]])
    if arguments.rate: send_load(cluster, case, arguments.rate, 2)
    else: warm_up_cluster(cluster, case)
    k0 = kworkers(); before = sample(pairs); r = measure_fixed_rate(cluster, case, arguments); after = sample(pairs); k1 = kworkers()
    k = [sum(v[i] - k0.get(p, [0] * 3)[i] for p, v in k1.items()) / r["report"]["distinct"] for i in (0, 2)]
    n = r["report"]["distinct"]; d = {k: (after[k] - before[k]) / n for k in after}
    print(directory[1:4], arguments.run_ms, "kworker %.0f/%.1f" % (k[0] / 1e3, k[1]), variant, "cpu", r["cpu_us"]["compute"], "edge", r["cpu_us"]["edge"], "loop %(loop).0f/%(loop_sw).1f sync %(sync).0f/%(sync_sw).1f w %(writes).1f" % d, "p50 %.2f p99 %.1f" % (r["added_p50_ms"], r["added_p99_ms"]), "miss", r["report"]["requests"] - r["report"]["results"], flush=True)
