//! Making sure of what an earlier process left, which may have died or seen a sync fail.
//!
//! Linux reports a failed write once. It then keeps the pages in its cache as if they were written,
//! so reads show bytes that the disk never got, and later syncs succeed.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;

/// After this, whatever is read from `file` is on its disk. Bytes that the disk refused are gone,
/// so the caller must check what it reads, and expect [`is_lost`].
pub fn settle(file: &File) -> io::Result<()> {
    // Only pages that no longer wait to be written can be dropped.
    let synced = unless_unsupported(file.sync_data());
    fadvise(file, 0, None, Advice::DontNeed)?;
    // That failure may have been about the pages that are now gone.
    synced.or_else(|_| file.sync_data())
}

/// Starts writing a range to the disk, so that a later sync has less to wait for. It promises nothing.
#[expect(unsafe_code, reason = "rustix does not wrap it")]
pub fn start_writing(file: &File, offset: u64, length: usize) {
    let (offset, length) = (offset.cast_signed(), length as i64);
    // SAFETY: the call takes no pointer. A failure of the writes is kept for that sync.
    unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, libc::SYNC_FILE_RANGE_WRITE) };
}

/// Whether a read failed because the disk cannot give those bytes. Writing them again may mend that.
pub fn is_lost(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::NODATA | Errno::BADMSG))
}

/// Makes the names in an open folder durable.
pub fn sync_folder(folder: &File) -> io::Result<()> {
    unless_unsupported(folder.sync_all())
}

/// Makes the names in `folder` durable, and those on the way to it. That a folder exists does not
/// show that whoever made it also synced it.
pub fn sync_path(folder: &Path) -> io::Result<()> {
    let folder = folder.canonicalize()?;
    let device = folder.metadata()?.dev();
    for above in folder.ancestors() {
        match File::open(above) {
            // A drop folder may be written but not opened.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
            Err(error) => return Err(error),
            Ok(above) if above.metadata()?.dev() != device => break,
            Ok(above) => sync_folder(&above)?,
        }
    }
    Ok(())
}

/// Some file systems cannot sync a folder, and those that can only be read sync nothing.
fn unless_unsupported(synced: io::Result<()>) -> io::Result<()> {
    match synced {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => Ok(()),
        synced => synced,
    }
}
