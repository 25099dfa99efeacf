//! How much memory, disk and descriptors this process may use.

use std::fs::{self, File};
use std::path::Path;
use std::sync::LazyLock;

use rustix::process::{Resource, getrlimit};

/// A process that may have less memory gets smaller caches.
const AMPLE_MEMORY: u64 = 2 << 30;
/// tmpfs and ramfs.
const IN_MEMORY: [u32; 2] = [0x0102_1994, 0x8584_58f6];
/// NFS, CIFS, SMB2, Ceph, 9P, Lustre, GPFS, BeeGFS, and FUSE, which may be any of those.
const MAY_BE_REMOTE: [u32; 9] = [
    0x6969,
    0xff53_4d42,
    0xfe53_4d42,
    0x00c3_6400,
    0x0102_1997,
    0x0bd0_0bd0,
    0x4750_4653,
    0x1983_0326,
    0x6573_5546,
];

/// Where a file's bytes go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Medium {
    /// They count against [`memory_bytes`], and the kernel cannot drop them.
    Memory,
    LocalDisk,
    Network,
}

impl Medium {
    /// It waits for the disk.
    pub fn of(file: &File) -> Self {
        match rustix::fs::fstatfs(file).map(|it| it.f_type as u32) {
            Ok(kind) if IN_MEMORY.contains(&kind) => Self::Memory,
            Ok(kind) if !MAY_BE_REMOTE.contains(&kind) => Self::LocalDisk,
            _ => Self::Network,
        }
    }
}

/// The bytes that are free on the disk of `file`. It waits for the disk.
pub fn free_bytes(file: &File) -> u64 {
    rustix::fs::fstatvfs(file).map_or(0, |disk| disk.f_bavail * disk.f_frsize)
}

/// The descriptors that may be open at once.
pub fn descriptors() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// The machine's memory, or the least limit of the process's control groups when this was first called.
pub fn memory_bytes() -> u64 {
    static BYTES: LazyLock<u64> = LazyLock::new(|| {
        let machine = rustix::system::sysinfo();
        let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        let limit = group_limit(&groups, "/sys/fs/cgroup".as_ref()).unwrap_or(u64::MAX);
        limit.min(machine.totalram.saturating_mul(machine.mem_unit.into()))
    });
    *BYTES
}

/// The part of a cache's bound `most` that fits this process's limit on memory.
pub fn within_memory(most: u64) -> u64 {
    most * memory_bytes().min(AMPLE_MEMORY) / AMPLE_MEMORY
}

/// A container may see its own group at `top`, under a name that leads nowhere.
fn group_limit(groups: &str, top: &Path) -> Option<u64> {
    let files = groups.lines().filter_map(|line| match Vec::from_iter(line.splitn(3, ':'))[..] {
        [_, "", group] => Some((top.to_owned(), group, "memory.max")),
        [_, "memory", group] => Some((top.join("memory"), group, "memory.limit_in_bytes")),
        _ => None,
    });
    let limits = files.flat_map(|(top, group, name)| {
        let groups = Path::new(group.trim_start_matches('/')).ancestors();
        groups.filter_map(move |it| fs::read_to_string(top.join(it).join(name)).ok())
    });
    limits.filter_map(|text| text.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_limit_on_the_way_to_the_top_counts_in_either_version() {
        let top = tempfile::tempdir().unwrap();
        for (file, text) in [
            ("farm/job/memory.max", "max\n"),
            ("farm/memory.max", "512\n"),
            ("memory/memory.limit_in_bytes", "700\n"),
        ] {
            fs::create_dir_all(top.path().join(file).parent().unwrap()).unwrap();
            fs::write(top.path().join(file), text).unwrap();
        }
        assert_eq!(group_limit("0::/farm/job\n", top.path()), Some(512));
        assert_eq!(group_limit("3:cpu:/farm\n4:memory:/docker/1f\n", top.path()), Some(700));
        assert_eq!(group_limit("0::/other\n", top.path()), None);
    }
}
