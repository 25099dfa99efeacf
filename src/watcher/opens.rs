//! Counts the opens of files in the folders where the kernel does not say who is writing.
//!
//! Every read there is an event, so these have a queue of their own. If it overflows, only the
//! counts are lost.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{File, Metadata};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use countdown_host::writers::is_local;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::process::geteuid;

use super::open_counts::OpenCounts;
use super::writes::FileKey;

/// As many as the kernel queues by default. A flood of events holds up the other work no longer.
pub const EVENTS_AT_ONCE: usize = 16_384;

const EVENTS: WatchFlags = WatchFlags::OPEN
    .union(WatchFlags::MODIFY)
    .union(WatchFlags::CLOSE)
    .union(WatchFlags::MOVE)
    .union(WatchFlags::DELETE)
    .union(WatchFlags::ONLYDIR)
    .union(WatchFlags::DONT_FOLLOW)
    .union(WatchFlags::EXCL_UNLINK);

/// A folder is known by its watch for changes, as in a [`FileKey`].
pub struct Opens {
    /// Made for the first folder that needs it.
    inotify: Option<Arc<OwnedFd>>,
    /// Each folder's watch for opens, and the other way round.
    watches: HashMap<i32, i32>,
    folders: HashMap<i32, i32>,
    counts: OpenCounts,
    /// A file that is older may have been open before any counting.
    began: SystemTime,
    /// The user whose files alone this process may lease, if it may not lease all.
    user: Option<u32>,
    /// Whether each disk is local.
    disks: HashMap<u64, bool>,
}

impl Opens {
    pub fn new() -> Self {
        let (inotify, watches, folders, counts, disks) = Default::default();
        let user = (may_lease_all() != Some(true)).then(|| geteuid().as_raw());
        Self { inotify, watches, folders, counts, began: SystemTime::now(), user, disks }
    }

    pub fn inotify(&self) -> Option<Arc<OwnedFd>> {
        self.inotify.clone()
    }

    /// Counts in the folder at `place` from now on, if its entry with `metadata` needs that.
    pub fn consider(&mut self, folder: i32, place: &Path, metadata: &Metadata) {
        if !metadata.is_file() || self.watches.contains_key(&folder) {
            return;
        }
        if !self.is_local(place, metadata) || self.user.is_some_and(|user| user != metadata.uid()) {
            self.count_in(folder, place);
        }
    }

    /// Whether the disk of the folder at `place` is local. `metadata` is of anything on that disk.
    pub fn is_local(&mut self, place: &Path, metadata: &Metadata) -> bool {
        let is_local = || File::open(place).is_ok_and(|it| is_local(&it));
        *self.disks.entry(metadata.dev()).or_insert_with(is_local)
    }

    /// The kernel may have no watch to give. The folder then has no counts.
    fn count_in(&mut self, folder: i32, place: &Path) {
        let make = || inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        self.inotify = self.inotify.take().or_else(|| make().map(Arc::new));
        let Some(Ok(watch)) = self.inotify.as_ref().map(|it| inotify::add_watch(it, place, EVENTS))
        else {
            return;
        };
        self.watches.insert(folder, watch);
        self.folders.insert(watch, folder);
    }

    pub fn read_events(&mut self) {
        let Some(inotify) = self.inotify() else { return };
        let mut buffer = [MaybeUninit::uninit(); 16 << 10];
        let (mut reader, mut count) = (inotify::Reader::new(inotify, &mut buffer), 0);
        while (count < EVENTS_AT_ONCE || !reader.is_buffer_empty())
            && let Ok(event) = reader.next()
        {
            if event.events() == ReadFlags::QUEUE_OVERFLOW {
                // The next walk begins again.
                (self.inotify, self.watches, self.folders, self.counts) = Default::default();
                return;
            }
            if let Some((&folder, name)) = self.folders.get(&event.wd()).zip(event.file_name()) {
                let file = (folder, OsStr::from_bytes(name.to_bytes()).into());
                self.counts.note(file, event.events(), event.cookie());
            }
            count += 1;
        }
    }

    /// Gives back the watches of the folders that are no longer watched for changes.
    pub fn tidy(&mut self, is_watched: impl Fn(i32) -> bool) {
        let Some(inotify) = &self.inotify else { return };
        for (_, watch) in self.watches.extract_if(|folder, _| !is_watched(*folder)) {
            self.folders.remove(&watch);
            inotify::remove_watch(inotify, watch).ok();
        }
        self.counts.retain(is_watched);
    }

    /// Whether the opens bear out that `file`, at `place`, is open for writing, or that it is closed.
    /// A count can be too low, so it never shows that a writer has gone.
    pub fn agree(&self, file: &FileKey, place: &Path, is_open: bool) -> bool {
        let born = || place.symlink_metadata().and_then(|it| it.created());
        let may_have_unseen_writer =
            || self.counts.cannot_explain_close(file) && !born().is_ok_and(|it| it > self.began);
        is_open || !(self.counts.doubts_close(file) || may_have_unseen_writer())
    }
}

fn may_lease_all() -> Option<bool> {
    const CAP_LEASE: u64 = 1 << 28;
    let status = String::from_utf8_lossy(&std::fs::read("/proc/self/status").ok()?).into_owned();
    let mask = status.lines().find_map(|line| line.strip_prefix("CapEff:"))?;
    Some(u64::from_str_radix(mask.trim(), 16).ok()? & CAP_LEASE != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_written_file_is_taken_to_be_open_though_its_count_is_too_low() {
        let (top, mut opens) = (tempfile::tempdir().unwrap(), Opens::new());
        let place = top.path().join("cut");
        let mut writer = File::create(&place).unwrap();
        opens.count_in(1, top.path());
        std::io::Write::write_all(&mut writer, b"half").unwrap();
        opens.read_events();
        assert!(opens.agree(&(1, "cut".into()), &place, true));
    }
}
