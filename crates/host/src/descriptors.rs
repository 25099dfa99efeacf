//! The kernel's table of this process's descriptors.

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// More than a grantor's connections and full queues together. Each costs 8 bytes of kernel memory.
const MOST: u64 = 1 << 16;

/// Makes room for all the descriptors that the process is likely to open. Call it before any thread
/// is started. It changes no limit, and children do not inherit the room.
///
/// The table doubles when it is full. Once there are threads, each doubling holds up every `open`
/// and `accept` for some 25 ms, until the kernel's RCU grace period ends.
pub fn grow_table() {
    let limit = getrlimit(Resource::Nofile);
    let room = limit.maximum.unwrap_or(MOST).min(MOST);
    // A process for which this fails only has those pauses.
    if setrlimit(Resource::Nofile, Rlimit { current: Some(room), ..limit }).is_ok() {
        drop(fcntl_dupfd_cloexec(std::io::stderr(), room as i32 - 1));
        _ = setrlimit(Resource::Nofile, limit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_has_room_up_to_the_hard_limit_and_the_limits_stay() {
        let limit = getrlimit(Resource::Nofile);
        grow_table();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(size.trim().parse::<u64>().unwrap() >= limit.maximum.unwrap_or(MOST).min(MOST));
        assert_eq!(getrlimit(Resource::Nofile), limit);
    }
}
