//! A file's new version has the group, ACL and mode of the old one, from before its first byte.
//! It gets the old one's owner only with its name, so that the owner cannot write to a working file.

use std::fs::{File, Permissions};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};

use rustix::fs::{FileType, OFlags, Stat, XattrFlags, fgetxattr, fremovexattr, fsetxattr};
use rustix::io::Errno;

use super::attributes::where_possible;
use super::working::{create_in, look, open_in};

const ACL: &str = "system.posix_acl_access";
const MAX_ACL_BYTES: usize = 4096;
/// An ACL is this header, and then entries: a tag and permissions of two bytes each, and an id.
const ACL_HEADER_BYTES: usize = 4;
const TAG_OF_GROUP: u8 = 0x04;
/// The entries that `chmod` sets: the owner's, the mask and the others'.
const TAGS_OF_MODE: [u8; 3] = [0x01, 0x10, 0x20];

/// Makes the file `working`, which is to take the place of `name`. It never has more readers.
pub(super) fn create_for(folder: &OwnedFd, working: &str, name: Option<&str>) -> io::Result<File> {
    let old = name.map(|name| old_file(folder, name)).transpose()?.flatten();
    let new = create_in(folder, working, if old.is_some() { 0o600 } else { 0o666 })?;
    if let Some((name, old)) = name.zip(old) {
        inherit(&new, folder, name, &old)?;
    }
    Ok(new)
}

/// Gives `new` the readers of the file that `folder` has as `name`, if it has one.
pub(super) fn inherit_readers(new: &File, folder: &OwnedFd, name: &str) -> io::Result<()> {
    old_file(folder, name)?.map_or(Ok(()), |old| inherit(new, folder, name, &old))
}

/// Gives the finished file `new` to the owner of `name`, as only root can.
pub(super) fn inherit_owner(new: &File, folder: &OwnedFd, name: &str) -> io::Result<()> {
    let made_by = new.metadata()?.uid();
    if let Some(old) = old_file(folder, name)?.filter(|it| it.st_uid != made_by) {
        fchown(new, Some(old.st_uid), None).ok();
    }
    Ok(())
}

fn old_file(folder: &OwnedFd, name: &str) -> io::Result<Option<Stat>> {
    Ok(look(folder, name.as_ref())?.filter(|it| FileType::from_raw_mode(it.st_mode).is_file()))
}

/// If `new` cannot be given the same readers, only its owner may read it.
fn inherit(new: &File, folder: &OwnedFd, name: &str, old: &Stat) -> io::Result<()> {
    let made = new.metadata()?;
    let has_group = made.gid() == old.st_gid || fchown(new, None, Some(old.st_gid)).is_ok();
    let acl = match open_in(folder, name, OFlags::RDONLY) {
        // Another download is replacing it.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Acl::of(new),
        old => old.and_then(|old| Acl::of(&old)),
    };
    let shared = match acl.and_then(|acl| acl.give_to(new).map(|()| acl)) {
        Ok(_) if has_group => old.st_mode & 0o066,
        Ok(acl) if acl.lets_group_read(old) == (old.st_mode & 0o004 != 0) => old.st_mode & 0o046,
        _ => 0,
    };
    let runnable = if made.mode() & 0o100 == 0 { 0 } else { (shared & 0o044) >> 2 };
    let mode = made.mode() & !0o077 | shared | runnable;
    if new.metadata()?.mode() == mode {
        return Ok(());
    }
    where_possible(new.set_permissions(Permissions::from_mode(mode)))
}

/// As the kernel gives it. Empty for a file that has none.
struct Acl(Vec<u8>);

impl Acl {
    fn of(file: &File) -> io::Result<Self> {
        let mut bytes = [0; MAX_ACL_BYTES];
        match fgetxattr(file, ACL, &mut bytes) {
            Err(Errno::NODATA | Errno::OPNOTSUPP | Errno::NOSYS) => Ok(Self(Vec::new())),
            length => Ok(Self(bytes[..length?].into())),
        }
    }

    /// Leaves an ACL that differs only by its mode. A container may be unable to name its users.
    fn give_to(&self, file: &File) -> io::Result<()> {
        if self.entries_beside_mode().eq(Self::of(file)?.entries_beside_mode()) {
            Ok(())
        } else if self.0.is_empty() {
            Ok(fremovexattr(file, ACL)?)
        } else {
            Ok(fsetxattr(file, ACL, &self.0, XattrFlags::empty())?)
        }
    }

    fn lets_group_read(&self, file: &Stat) -> bool {
        let bars = |entry: &[u8; 8]| entry[0] == TAG_OF_GROUP && entry[2] & 0o4 == 0;
        file.st_mode & 0o040 != 0 && !self.entries_beside_mode().any(bars)
    }

    fn entries_beside_mode(&self) -> impl Iterator<Item = &[u8; 8]> {
        let entries = self.0.get(ACL_HEADER_BYTES..).unwrap_or_default().as_chunks().0;
        entries.iter().filter(|entry| !TAGS_OF_MODE.contains(&entry[0]))
    }
}
