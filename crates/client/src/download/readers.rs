//! Keeps a file's new version from the users who could not read the old one.

use std::fs::{File, Permissions};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};

use rustix::fs::{FileType, OFlags, XattrFlags, fgetxattr, fsetxattr};
use rustix::io::Errno;

use super::attributes::where_possible;
use super::working::{look, open_in};

const ACL: &str = "system.posix_acl_access";
const MAX_ACL_BYTES: usize = 4096;
const GROUP: u32 = 0o070;
const OTHERS: u32 = 0o007;

/// Gives `new` no more readers than the file that `folder` has as `name`, if it has one.
pub(super) fn inherit_readers(new: &File, folder: &OwnedFd, name: &str) -> io::Result<()> {
    let old = look(folder, name.as_ref())?;
    let Some(old) = old.filter(|it| FileType::from_raw_mode(it.st_mode).is_file()) else {
        return Ok(());
    };
    let made = new.metadata()?;
    let cannot_read = |class: &u32| old.st_mode & class & 0o444 == 0;
    let mut barred: u32 = [GROUP, OTHERS].into_iter().filter(cannot_read).sum();
    let needs_group = [GROUP, OTHERS].contains(&barred) && made.gid() != old.st_gid;
    if needs_group && fchown(new, None, Some(old.st_gid)).is_err() {
        barred = GROUP | OTHERS;
    }
    match open_in(folder, name, OFlags::RDONLY).and_then(|old| copy_acl(&old, new)) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => barred = GROUP | OTHERS,
        // Another download may be replacing it.
        _ => {}
    }
    // An ACL brings the old mode with it.
    let mode = made.mode() & !barred;
    if new.metadata()?.mode() == mode {
        return Ok(());
    }
    where_possible(new.set_permissions(Permissions::from_mode(mode)))
}

fn copy_acl(from: &File, to: &File) -> io::Result<()> {
    let mut acl = [0; MAX_ACL_BYTES];
    match fgetxattr(from, ACL, &mut acl) {
        Err(Errno::NODATA | Errno::OPNOTSUPP | Errno::NOSYS) => Ok(()),
        length => Ok(fsetxattr(to, ACL, &acl[..length?], XattrFlags::empty())?),
    }
}
