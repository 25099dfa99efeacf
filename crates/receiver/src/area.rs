//! The receiver's own files in a shared folder, where a rename can reach the share's paths.
//!
//! ```text
//! .countdown/.received/SHARE-DEVICE/log              see `log.rs`
//! .countdown/.received/SHARE-DEVICE/staged/CAP/KEY   a file that has no name yet
//! .countdown/.received/SHARE-DEVICE/replaced/NAME    what a delivery replaced, until a prune
//! .countdown/.received/SHARE-DEVICE/disowned/CAP/KEY see `disowned.rs`
//! .countdown/.received/SHARE-DEVICE/disks/KEY        a link to the area of a disk that is mounted inside
//! ```
//!
//! Whoever can read the shared folder can read all this, but for the files of a folder that is more private.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use countdown_content::{RECORD_FOLDER, RecordDir};
use countdown_host::durable;
use countdown_model::{CapId, DeviceId, GroupId, Name, SharePath};

const RECEIVED: &str = ".received";
const TOP_FROM_LINKS: &str = "../../../..";
/// The folder in `replaced` that only the receiver's user may enter.
const PRIVATE: &str = "private";

/// One device's area for one share. Only `create` makes it, so a missing disk shows.
#[derive(Clone, Debug)]
pub struct Area {
    /// The shared folder.
    pub top: PathBuf,
    pub(crate) dir: PathBuf,
}

impl Area {
    pub fn of(top: &Path, share: &Name, device: DeviceId) -> Self {
        let dir = top.join(RECORD_FOLDER).join(RECEIVED).join(format!("{share}-{device:.8}"));
        Self { top: top.into(), dir }
    }

    /// The folders of every device's area for `share` in `top`.
    pub(crate) fn folders_in(top: &Path, share: &Name) -> impl Iterator<Item = PathBuf> {
        let all =
            fs::read_dir(top.join(RECORD_FOLDER).join(RECEIVED)).into_iter().flatten().flatten();
        let is_for_share =
            |name: &str| name.rsplit_once('-').is_some_and(|it| it.0 == share.as_str());
        all.filter(move |it| is_for_share(&it.file_name().to_string_lossy())).map(|it| it.path())
    }

    pub(crate) fn create(&self) -> io::Result<()> {
        self.make(&["staged"]).and_then(|_| self.make(&["replaced"])).map(drop)
    }

    /// Makes the folder in this area to which `names` lead.
    pub(crate) fn make(&self, names: &[&str]) -> io::Result<RecordDir> {
        let own = self.dir.file_name().expect("an area has a name").to_string_lossy();
        RecordDir::make(&self.top, &[&[RECORD_FOLDER, RECEIVED, &own], names].concat())
    }

    /// The area for a disk that is mounted at `place` in the folder, as no rename leaves a disk. It has
    /// no log of its own. An empty `place` is the folder's own disk.
    pub(crate) fn on_disk(&self, place: &Path) -> io::Result<Self> {
        let own = self.dir.strip_prefix(&self.top).expect("an area is in its folder");
        let top = self.top.join(place);
        let area = Self { dir: top.join(own), top };
        let key = blake3::hash(place.as_os_str().as_encoded_bytes()).to_hex();
        let link = self.dir.join("disks").join(&key[..32]);
        if place != Path::new("") && !(link.is_symlink() && area.exists()) {
            fs::create_dir_all(self.dir.join("disks"))?;
            // Relative, so that it leads nowhere else in a copy of the folder.
            match symlink(Path::new(TOP_FROM_LINKS).join(place).join(own), link) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                _ => area.create()?,
            }
        }
        Ok(area)
    }

    /// The places that [`Self::on_disk`] has given areas, and that still have them.
    pub(crate) fn places_with_areas(&self) -> impl Iterator<Item = PathBuf> {
        let links = fs::read_dir(self.dir.join("disks")).into_iter().flatten().flatten();
        links.map(|link| link.path()).filter(|link| link.is_dir()).filter_map(|link| {
            let area = fs::read_link(link).ok()?;
            let records = area.ancestors().find(|it| it.ends_with(RECORD_FOLDER))?;
            Some(records.parent()?.strip_prefix(TOP_FROM_LINKS).ok()?.into())
        })
    }

    /// The folders called `name` in this area, and in those of the disks that are mounted now.
    fn on_each_disk(&self, name: &str) -> Vec<PathBuf> {
        let links = fs::read_dir(self.dir.join("disks")).into_iter().flatten().flatten();
        let areas = links.map(|link| link.path()).chain([self.dir.clone()]);
        areas.map(|area| area.join(name)).filter(|folder| folder.is_dir()).collect()
    }

    fn all_replaced(&self) -> Vec<PathBuf> {
        [self.on_each_disk(&format!("replaced/{PRIVATE}")), self.on_each_disk("replaced")].concat()
    }

    /// Where a file is kept under a [`name_to_keep`].
    pub(crate) fn place_to_keep(&self, name: &str) -> io::Result<PathBuf> {
        if name.starts_with(PRIVATE) && self.exists() {
            countdown_host::files::private_folder(&self.replaced().join(PRIVATE))?;
        }
        Ok(self.replaced().join(name))
    }

    /// Where a file may have been kept under a [`name_to_keep`]: one place for each disk.
    pub(crate) fn places_kept(&self, name: &str) -> impl Iterator<Item = PathBuf> {
        self.on_each_disk("replaced").into_iter().map(move |folder| folder.join(name))
    }

    /// Makes durable the names of the files that were replaced.
    pub(crate) fn sync_replaced(&self) -> io::Result<()> {
        let sync = |folder| durable::sync_folder(&fs::File::open(folder)?);
        self.all_replaced().iter().try_for_each(sync)
    }

    pub(crate) fn delete_staged(&self, cap: CapId) {
        for folder in self.on_each_disk("staged") {
            fs::remove_dir_all(folder.join(cap.to_string())).ok();
        }
    }

    pub(crate) fn exists(&self) -> bool {
        self.replaced().is_dir()
    }

    pub(crate) fn staging(&self, cap: CapId) -> PathBuf {
        self.dir.join("staged").join(cap.to_string())
    }

    pub(crate) fn has_staged(&self, cap: CapId, name: &str) -> bool {
        // Another user may be shut out of the staging.
        let is_in =
            |folder: &PathBuf| folder.join(cap.to_string()).join(name).try_exists().unwrap_or(true);
        self.on_each_disk("staged").iter().any(is_in)
    }

    /// The capabilities that have staged files. Removes the folders of those that have none.
    pub(crate) fn stagers(&self) -> Vec<CapId> {
        let folders =
            self.on_each_disk("staged").into_iter().flat_map(fs::read_dir).flatten().flatten();
        let in_use = folders.filter(|it| fs::remove_dir(it.path()).is_err());
        in_use.filter_map(|it| it.file_name().to_str()?.parse().ok()).collect()
    }

    fn replaced(&self) -> PathBuf {
        self.dir.join("replaced")
    }

    /// Deletes the files that deliveries in `group` have replaced, but for those that one may yet put back.
    /// A rehearsal's group has the same area as the real one. So a group that `is_restored` also leaves
    /// the files that name no group. Returns the deleted bytes.
    pub fn prune(&self, group: GroupId, is_restored: bool) -> io::Result<u64> {
        let kept = self.all_replaced().into_iter().flat_map(fs::read_dir).flatten();
        let mut kept = kept.collect::<io::Result<Vec<_>>>()?;
        let is_own = |name: &str| group_in(name).map_or(!is_restored, |it| it == group);
        kept.retain(|it| is_own(&it.file_name().to_string_lossy()));
        // After the listing, as a delivery is noted before it replaces anything.
        let log = crate::log::Log::open(&self.dir)?;
        let needed = Vec::from_iter(
            log.notes()
                .unsettled()
                .flat_map(|it| [aside_of(&it.kept_as), it.kept_as.clone().into()]),
        );
        let mut bytes = 0;
        for file in kept.iter().filter(|it| !needed.iter().any(|name| it.path().ends_with(name))) {
            let size = file.metadata().map_or(0, |it| it.len());
            bytes += fs::remove_file(file.path()).map_or(0, |()| size);
        }
        Ok(bytes)
    }
}

/// A new name for a file that is replaced at `path`: the time, a random number, the group and the path's end.
pub(crate) fn name_to_keep(path: &SharePath, is_private: bool, group: Option<GroupId>) -> String {
    let flat = path.as_str().replace('/', "%");
    let end = &flat[flat.ceil_char_boundary(flat.len().saturating_sub(170))..];
    let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let group = group.map(|it| format!(".{it}")).unwrap_or_default();
    let name = format!("{seconds}-{:016x}{group}-{end}", rand::random::<u64>());
    if is_private { format!("{PRIVATE}/{name}") } else { name }
}

/// The group in a [`name_to_keep`]. Release 0.6 named none.
pub(crate) fn group_in(name: &str) -> Option<GroupId> {
    name.split('-').nth(1)?.split_once('.')?.1.parse().ok()
}

/// Where a file lies on its way to or from `kept`, on a disk that cannot exchange two names.
pub(crate) fn aside_of(kept: impl AsRef<Path>) -> PathBuf {
    let mut name = kept.as_ref().as_os_str().to_owned();
    name.push(".aside");
    name.into()
}
