//! Runs work on the disk away from the tasks that read.

use std::io;
use std::path::Path;
use std::sync::Arc;

use countdown_model::{Refusal, escape};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::task::spawn_blocking;

/// A disk whose syncs take 5 ms can then take 12,800 files a second.
const SYNCS_AT_ONCE: usize = 64;

/// Runs `sync` on every item, on enough threads for the disk to join their syncs. The results are
/// in no order.
pub(crate) async fn sync_all<T: Send + 'static, R: Send + 'static>(
    items: Vec<T>,
    sync: impl Fn(T) -> R + Clone + Send + 'static,
) -> Result<Vec<R>, Refusal> {
    let threads = items.len().min(SYNCS_AT_ONCE);
    let items = Arc::new(Mutex::new(items.into_iter()));
    let work = (0..threads).map(|_| {
        let (items, sync) = (items.clone(), sync.clone());
        spawn_blocking(move || std::iter::from_fn(|| items.lock().next()).map(sync).collect())
    });
    let done: Vec<Vec<R>> = try_join_all(work).await.map_err(interrupted)?;
    Ok(done.into_iter().flatten().collect())
}

pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
) -> Result<T, Refusal> {
    spawn_blocking(work).await.map_err(interrupted)?
}

pub(crate) fn interrupted(error: tokio::task::JoinError) -> Refusal {
    Refusal::Unavailable(format!("the work was interrupted ({error}); try again"))
}

pub(super) fn out_of_descriptors() -> Refusal {
    let why = "too many files are open; raise `ulimit -n`, and run the download again to resume";
    Refusal::LocalFault(why.into())
}

/// Says what a failure at the local `path` means to the user.
pub(crate) fn disk_refusal(path: &Path, error: &io::Error) -> Refusal {
    use io::ErrorKind::*;
    let path = path.to_string_lossy();
    let path = escape(&path);
    match error.kind() {
        _ if matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE)) => {
            out_of_descriptors()
        }
        StorageFull | QuotaExceeded => Refusal::LocalFault(format!(
            "the disk is full at `{path}`; free some space and run the download again to resume"
        )),
        NotFound => Refusal::BadInput(format!(
            "the way to `{path}` is gone, was deleted during the download, or has a name that its \
             disk cannot hold; check it, then try again"
        )),
        PermissionDenied | ReadOnlyFilesystem | NotADirectory | IsADirectory | AlreadyExists
        | InvalidFilename | FileTooLarge => Refusal::BadInput(format!(
            "`{path}` cannot be written: {error}; choose another destination"
        )),
        _ => Refusal::LocalFault(format!(
            "`{path}` cannot be written: {error}; check the disk, then try again"
        )),
    }
}
