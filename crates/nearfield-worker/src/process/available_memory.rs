//! Measures how much memory is left before the kernel would kill one of the node's processes.

use std::fs;
use std::path::Path;

use procfs::process::Process;
use procfs::{Current, Meminfo};

/// The names that one version of the cgroup interface uses.
struct CgroupInterface {
    mount_point: &'static str,
    limit_file: &'static str,
    usage_file: &'static str,
    /// The keys in `memory.stat` of the page cache that the kernel can reclaim.
    cache_keys: [&'static str; 2],
}

const CGROUP_V1: CgroupInterface = CgroupInterface {
    mount_point: "/sys/fs/cgroup/memory",
    limit_file: "memory.limit_in_bytes",
    usage_file: "memory.usage_in_bytes",
    cache_keys: ["total_inactive_file", "total_active_file"],
};

const CGROUP_V2: CgroupInterface = CgroupInterface {
    mount_point: "/sys/fs/cgroup",
    limit_file: "memory.max",
    usage_file: "memory.current",
    cache_keys: ["inactive_file", "active_file"],
};

/// Returns the lowest available share, from 0 to 1, of the host's memory and of the limits of the
/// cgroups that contain this process.
pub(super) fn measure_available_share() -> f64 {
    let Ok(host) = Meminfo::current() else {
        return 1.0;
    };
    let mut share = host.mem_available.unwrap_or(host.mem_total) as f64 / host.mem_total as f64;
    let cgroups = Process::myself().and_then(|process| process.cgroups());
    for cgroup in cgroups.into_iter().flatten() {
        let interface = match cgroup.controllers.as_slice() {
            [] => &CGROUP_V2,
            names if names.iter().any(|name| name == "memory") => &CGROUP_V1,
            _ => continue,
        };
        for path in Path::new(cgroup.pathname.trim_start_matches('/')).ancestors() {
            let directory = Path::new(interface.mount_point).join(path);
            share = share.min(read_cgroup_share(interface, &directory).unwrap_or(1.0));
        }
    }
    share
}

/// Returns `None` for a cgroup without a limit.
fn read_cgroup_share(interface: &CgroupInterface, directory: &Path) -> Option<f64> {
    let read_file = |name| fs::read_to_string(directory.join(name)).ok();
    let limit_bytes: f64 = read_file(interface.limit_file)?.trim().parse().ok()?;
    let used_bytes: f64 = read_file(interface.usage_file)?.trim().parse().ok()?;
    let cache_bytes: f64 = (read_file("memory.stat")?.lines())
        .filter_map(|line| line.split_once(' '))
        .filter(|(key, _)| interface.cache_keys.contains(key))
        .filter_map(|(_, value)| value.parse::<f64>().ok())
        .sum();
    Some(1.0 - (used_bytes - cache_bytes) / limit_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_cache_of_a_cgroup_is_available_and_shared_memory_is_not() {
        let directory = tempfile::tempdir().unwrap();
        let write_file = |name, text| fs::write(directory.path().join(name), text).unwrap();
        write_file("memory.current", "1000\n");
        write_file(
            "memory.stat",
            "anon 500\nfile 500\nshmem 250\ninactive_file 150\nactive_file 100\n",
        );
        for (limit, expected) in [("1000\n", Some(0.25)), ("max\n", None)] {
            write_file("memory.max", limit);
            assert_eq!(read_cgroup_share(&CGROUP_V2, directory.path()), expected);
        }
    }
}
