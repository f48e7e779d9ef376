//! Measures the memory of a function's processes as `memory_bytes` counts it. It blocks, so it needs a
//! thread.

use std::{fs, io};

use procfs::process::{Stat, StatFlags};

use super::process_table::read_stat;

pub(super) fn get_resident_bytes(stat: &Stat) -> u64 {
    stat.rss * procfs::page_size()
}

/// Divides each page among the processes that share it.
pub(super) fn measure_tree_memory(stats: &[Stat]) -> u64 {
    let measurements = Vec::from_iter(
        (stats.iter().filter(|stat| !shares_parent_memory(stat)))
            .map(|stat| (stat.pid, measure_writable_memory(stat))),
    );
    // A fork that has since exited or executed a program has left its share to those measured later.
    let limit_to_resident_set = |(pid, bytes): (i32, u64)| {
        read_stat(pid).map_or(0, |stat| bytes.min(get_resident_bytes(&stat)))
    };
    measurements.into_iter().map(limit_to_resident_set).sum()
}

/// Between `vfork` and `exec`, a child reports its parent's address space as its own. `kcmp` would tell,
/// but containers forbid it. A real fork starts without its parent's pages of files.
fn shares_parent_memory(stat: &Stat) -> bool {
    if stat.flags & StatFlags::PF_FORKNOEXEC.bits() == 0 {
        return false;
    }
    // The parent's other threads may allocate meanwhile.
    let [Some(before), Some(child), Some(after)] = [stat.ppid, stat.pid, stat.ppid].map(read_stat)
    else {
        return false;
    };
    let is_between = |get_size: fn(&Stat) -> u64| {
        [&before, &child, &after].map(get_size).is_sorted()
            || [&after, &child, &before].map(get_size).is_sorted()
    };
    is_between(|stat| stat.rss) && is_between(|stat| stat.vsize)
}

fn measure_writable_memory(stat: &Stat) -> u64 {
    match fs::read(format!("/proc/{}/smaps", stat.pid)) {
        // A mapped file's name may have any bytes.
        Ok(content) => sum_writable_memory(&String::from_utf8_lossy(&content)),
        // The process has made itself non-dumpable.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => get_resident_bytes(stat),
        Err(_) => 0,
    }
}

/// Leaves out read-only mappings of files, such as libraries, which the kernel can evict, and the node's
/// blobs. Unlike the parser of `procfs`, this does not fail for any name.
fn sum_writable_memory(smaps: &str) -> u64 {
    let (mut is_counted, mut kibibytes) = (false, 0);
    for line in smaps.lines() {
        let mut fields = line.split_ascii_whitespace();
        match (fields.next(), fields.next()) {
            (Some("Pss:"), Some(size)) if is_counted => kibibytes += size.parse().unwrap_or(0),
            (Some(addresses), Some(permissions)) if !addresses.ends_with(':') => {
                let inode = fields.nth(2);
                is_counted = permissions.contains('w') || inode == Some("0");
            }
            _ => {}
        }
    }
    kibibytes << 10
}
