//! Tells whether a folder shuts out a user whom another folder lets in.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

use rustix::io::Errno;

const ACL: &str = "system.posix_acl_access";
/// An ACL is a version of 4 bytes, and then entries: a kind and rights of 2 bytes each, and an id of 4.
const ACL_HEAD_BYTES: usize = 4;
const ACL_ENTRY_BYTES: usize = 8;
const MAX_ACL_BYTES: usize = 4096;
/// The rights to list a folder, and to enter it.
const LIST_AND_ENTER: u8 = 0o5;

/// Who may list and enter a folder.
#[derive(Clone)]
pub struct Access {
    mode: u32,
    group: u32,
    /// Empty if it has none.
    acl: Vec<u8>,
}

impl Access {
    pub fn to(folder: &File) -> io::Result<Self> {
        let mut buffer = [0; MAX_ACL_BYTES];
        let acl = match rustix::fs::fgetxattr(folder, ACL, &mut buffer) {
            Ok(length) => buffer[..length].into(),
            Err(Errno::NODATA | Errno::OPNOTSUPP | Errno::NOSYS) => Vec::new(),
            // One that cannot be read counts as one entry with no rights.
            Err(_) => vec![0; ACL_HEAD_BYTES + ACL_ENTRY_BYTES],
        };
        let status = folder.metadata()?;
        Ok(Self { mode: status.mode(), group: status.gid(), acl })
    }

    /// True in doubt, as only the system knows who is in which group.
    pub fn is_narrower_than(&self, top: &Self) -> bool {
        let of_others = u32::from(LIST_AND_ENTER) * 0o011;
        let entries = self.acl.get(ACL_HEAD_BYTES..).unwrap_or_default();
        let mut rights = entries.as_chunks::<ACL_ENTRY_BYTES>().0.iter().map(|entry| entry[2]);
        let is_open_to_all = self.mode & of_others == of_others
            && rights.all(|it| it & LIST_AND_ENTER == LIST_AND_ENTER);
        let differs = (self.group, &self.acl) != (top.group, &top.acl);
        !is_open_to_all && (differs || top.mode & !self.mode & of_others != 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With an ACL that gives one user `rights`, if any.
    fn access(mode: u32, rights: Option<u8>) -> Access {
        let acl = rights.map(|rights| vec![2, 0, 0, 0, 2, 0, rights, 0, 7, 0, 0, 0]);
        Access { mode, group: 1, acl: acl.unwrap_or_default() }
    }

    #[test]
    fn a_folder_is_private_if_its_mode_or_either_acl_may_shut_out_a_user_of_the_top() {
        for (folder, top, is_private) in [
            ((0o755, None), (0o755, None), false),
            ((0o750, None), (0o755, None), true),
            ((0o711, None), (0o755, None), true),
            ((0o755, Some(0)), (0o755, None), true),
            ((0o775, Some(7)), (0o755, None), false),
            ((0o750, None), (0o750, Some(5)), true),
            ((0o750, Some(5)), (0o750, Some(5)), false),
            ((0o755, Some(0)), (0o755, Some(0)), false),
            ((0o755, None), (0o700, Some(0)), false),
        ] {
            let found = access(folder.0, folder.1).is_narrower_than(&access(top.0, top.1));
            assert_eq!(found, is_private, "{folder:?} in {top:?}");
        }
    }
}
