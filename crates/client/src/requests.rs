//! Names each grant and delegation before it is sent, so that it can be revoked if no answer comes.
//! What it issues works only once the sender has handed over the ids, and has confirmed that.
//!
//! The name is an empty file in the home, which its sender keeps locked until it has handed over
//! the ids. So a file that nobody has locked is an *abandoned* request: its sender gave up, or was killed.
//! The file of a [loan](Client::lending) stays, and its lender keeps it locked for as long as the loan is to last.
//! A copy of the home has no such lock, so that file holds its own [`identity`], which a copy of it lacks.
//! The requests of one [work](Client::provisionally) stand or fall together, so its last file lists the others.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use countdown_host::{durable, files};
use countdown_model::command::{Command, Done, Receipt, RequestName};
use countdown_model::{CapId, Outcome, Refusal};
use countdown_wire::Home;
use parking_lot::Mutex;
use tempfile::NamedTempFile;
use tokio::task::spawn_blocking;

use crate::{Client, unexpected};

/// A request whose outcome its caller has yet to get. Dropping it abandons the request.
struct Pending {
    name: Option<RequestName>,
    record: Option<Record>,
    /// It has issued capabilities that wait for a confirmation.
    has_lent: bool,
    has_issued: bool,
    client: Client,
}

tokio::task_local! {
    /// What the work of [`Client::provisionally`] has issued so far.
    static PROVISIONAL: Arc<Mutex<Vec<Pending>>>;
    /// The locked files of what the work of [`Client::lending`] has issued so far.
    static LENT: Arc<Mutex<Vec<File>>>;
}

/// A request's file, and the lock on it.
struct Record {
    path: PathBuf,
    locked: File,
    /// The requests that fall with this one.
    others: Vec<RequestName>,
}

/// Where a file's list of other requests starts: after the place of its [`identity`].
const OTHERS_AT: usize = size_of::<[[u8; 16]; 2]>();

impl Client {
    /// Revokes what this device's grant or delegation `request` issued. If that has not taken effect
    /// yet, it never will. Safe to repeat.
    pub async fn revoke_request(&self, request: RequestName) -> Result<Receipt, Refusal> {
        self.revoking(Command::RevokeRequest { request }).await
    }

    /// The grants and delegations of this client that failed and may yet take effect.
    pub fn abandoned_requests(&self) -> Vec<RequestName> {
        self.abandoned().lock().iter().copied().collect()
    }

    /// Revokes those, and the ones that other processes have left in this home. Each grant and
    /// delegation does so first. Returns the requests that had issued something.
    pub async fn revoke_abandoned(&self) -> Result<Vec<RequestName>, Refusal> {
        let stored = self.in_folder(|folder| Ok(names_in(&folder))).await.unwrap_or_default();
        let (own, mut revoked) = (self.abandoned_requests(), Vec::new());
        for name in BTreeSet::from_iter(stored.iter().chain(&own).copied()) {
            let record = self.in_folder(move |folder| Record::take(&folder, name)).await;
            if record.is_none() && !own.contains(&name) {
                continue;
            }
            for name in record.iter().flat_map(|it| it.others.clone()).chain([name]) {
                match self.revoke_request(name).await {
                    Err(refusal) if may_hide_an_effect(&refusal) => return Err(refusal),
                    result => revoked.extend(result.is_ok_and(|it| it.revoked > 0).then_some(name)),
                }
            }
            self.abandoned().lock().remove(&name);
            // If the file stays, the revocation is only repeated.
            _ = delete(record).await;
        }
        Ok(revoked)
    }

    /// Runs `work`, which grants or delegates and then passes the ids on. Their holders can use them once
    /// it has succeeded. If it fails, is dropped or is killed, those requests are abandoned.
    /// Tasks that it spawns are not covered.
    pub async fn provisionally<T, E: From<Refusal>>(
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        // The outer work decides.
        if PROVISIONAL.try_with(|_| ()).is_ok() {
            return work.await;
        }
        let issued = Arc::default();
        let value = PROVISIONAL.scope(Arc::clone(&issued), work).await?;
        let issued = std::mem::take(&mut *issued.lock());
        settle(issued).await?;
        Ok(value)
    }

    /// Runs `work`, which grants or delegates, and gives a lock for each of its requests. Once no process
    /// has that file open, the request is abandoned. A home that cannot be written gives no lock.
    pub async fn lending<E>(work: impl Future<Output = Result<(), E>>) -> Result<Vec<File>, E> {
        let locks = Arc::default();
        LENT.scope(Arc::clone(&locks), work).await?;
        Ok(std::mem::take(&mut *locks.lock()))
    }

    /// Sends a command that issues capabilities. Either the caller learns their ids, or the request
    /// is abandoned.
    pub(crate) async fn issuing_by_name(&self, command: Command) -> Result<Vec<CapId>, Refusal> {
        self.issuing_if(command, async { Ok(()) }).await
    }

    /// Likewise, but confirms them only if `check` passes. That runs meanwhile, so it adds no round trip.
    pub(crate) async fn issuing_if(
        &self,
        command: Command,
        check: impl Future<Output = Result<(), Refusal>>,
    ) -> Result<Vec<CapId>, Refusal> {
        self.revoke_abandoned().await?;
        let name = RequestName::from_random(self.group().network().random());
        // A home that is full or read-only is no reason to refuse.
        let is_a_loan = LENT.try_with(|_| ()).is_ok();
        let record = self.in_folder(move |folder| Record::create(&folder, name, is_a_loan)).await;
        let mut request = Pending {
            name: Some(name),
            record,
            has_lent: false,
            has_issued: false,
            client: self.clone(),
        };
        let is_own = matches!(command, Command::GrantLookup { .. });
        let (answer, checked) = tokio::join!(self.group().named_command(name, command), check);
        let answer = match answer {
            Err(refusal) if may_hide_an_effect(&refusal) => return Err(refusal),
            Ok(Done::Issued(caps)) => Ok(caps),
            Ok(_) => return Err(unexpected()),
            Err(refusal) => Err(refusal),
        };
        if let (Ok(_), Err(refusal)) = (&answer, checked) {
            drop(request);
            // Nobody can use them, and the next command tries again.
            _ = self.revoke_abandoned().await;
            return Err(refusal);
        }
        (request.has_issued, request.has_lent) = (answer.is_ok(), answer.is_ok() && !is_own);
        match PROVISIONAL.try_with(Arc::clone) {
            Ok(issued) if answer.is_ok() => issued.lock().push(request),
            _ => settle(vec![request]).await?,
        }
        answer
    }

    /// `None` if there is no home, or if `work` fails.
    async fn in_folder<T: Send + 'static>(
        &self,
        work: impl FnOnce(PathBuf) -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let folder = self.home()?.requests_dir();
        spawn_blocking(|| work(folder)).await.ok()?.ok()
    }
}

/// Whether `home` has a request that is under way or abandoned.
pub fn has_requests(home: &Home) -> bool {
    !names_in(&home.requests_dir()).is_empty()
}

/// Any other refusal is the ledger's own, which is final.
fn may_hide_an_effect(refusal: &Refusal) -> bool {
    refusal.outcome() == Outcome::Unavailable
        && !matches!(refusal, Refusal::Unconfirmed | Refusal::Unheld(_))
}

fn names_in(folder: &Path) -> Vec<RequestName> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect()
}

async fn delete(record: Option<Record>) -> io::Result<()> {
    let Some(record) = record else { return Ok(()) };
    spawn_blocking(move || record.delete()).await?
}

impl Record {
    /// The file gets its name only once it is locked.
    fn create(folder: &Path, name: RequestName, is_a_loan: bool) -> io::Result<Self> {
        let is_new = !folder.is_dir();
        files::private_folder(folder)?;
        let (staged, path) = (NamedTempFile::new_in(folder)?, folder.join(name.to_string()));
        if is_a_loan {
            // Without it, a copy of the home ends the loan, which is the safe side.
            _ = staged.as_file().write_all_at(identity(staged.as_file())?.as_flattened(), 0);
        }
        staged.as_file().lock()?;
        let record = Self { locked: staged.persist_noclobber(&path)?, path, others: Vec::new() };
        // The name is there by now, so the record must be kept whatever the disk says.
        _ = if is_new { durable::sync_path(folder) } else { sync(folder) };
        Ok(record)
    }

    /// Fails unless the request is abandoned.
    fn take(folder: &Path, name: RequestName) -> io::Result<Self> {
        let path = folder.join(name.to_string());
        // NFS locks only a file that is open for writing.
        let file = File::options().read(true).write(true).open(&path)?;
        file.try_lock()?;
        // Its sender may have had the answer, and deleted the file, since it was opened.
        fs::metadata(&path)?;
        if is_a_copied_loan(&file)? {
            return Err(io::Error::other("its lender is in another home"));
        }
        let stored = fs::read(&path)?;
        let others = String::from_utf8_lossy(stored.get(OTHERS_AT..).unwrap_or_default());
        let others = others.lines().filter_map(|it| it.parse().ok()).collect();
        Ok(Self { path, locked: file, others })
    }

    fn list(&self, others: &[RequestName]) -> io::Result<()> {
        let lines = String::from_iter(others.iter().map(|it| format!("{it}\n")));
        self.locked.write_all_at(lines.as_bytes(), OTHERS_AT as u64)?;
        self.locked.sync_data()
    }

    /// Durably, as a file that came back after a power cut would have its capabilities revoked.
    fn delete(self) -> io::Result<()> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| self.path.parent().map_or(Ok(()), sync)),
        }
    }
}

/// A file's inode, and its time of birth or else zero.
fn identity(file: &File) -> io::Result<[[u8; 16]; 2]> {
    let found = file.metadata()?;
    let born = found.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok([found.ino().into(), born.unwrap_or_default().as_nanos()].map(u128::to_le_bytes))
}

/// Either half of its identity shows the original, as some disks number files anew, and some keep no births.
fn is_a_copied_loan(mut file: &File) -> io::Result<bool> {
    let ([inode, born], mut stated) = (identity(file)?, [[0; 16]; 2]);
    // A power cut can leave zeros.
    let is_a_loan = file.read_exact(stated.as_flattened_mut()).is_ok() && stated != [[0; 16]; 2];
    Ok(is_a_loan && stated[0] != inode && (stated[1] != born || born == [0; 16]))
}

fn sync(folder: &Path) -> io::Result<()> {
    durable::sync_folder(&File::open(folder)?)
}

/// Confirms all of `requests`, and then deletes their files. Until the last has gone, a failure or a kill
/// abandons them all.
async fn settle(mut requests: Vec<Pending>) -> Result<(), Refusal> {
    let unwritable =
        |it| Refusal::LocalFault(format!("the home cannot be written: {it}; repair it"));
    // One that lends nothing has no holder to outlast a failure.
    requests.sort_by_key(|it| (it.record.is_some(), it.has_lent));
    if let Some((last, others)) = requests.split_last_mut() {
        let others =
            Vec::from_iter(others.iter().filter(|it| it.has_lent).filter_map(|it| it.name));
        if !others.is_empty()
            && let Some(record) = last.record.take()
        {
            let listed = spawn_blocking(move || record.list(&others).map(|()| record)).await;
            last.record = Some(listed.map_err(io::Error::from).flatten().map_err(unwritable)?);
        }
    }
    for Pending { name, client, .. } in requests.iter().filter(|it| it.has_lent) {
        if let Some(request) = *name {
            client.plain(Command::ConfirmRequest { request }).await?;
        }
    }
    for request in &mut requests {
        if let (true, Ok(locks)) = (request.has_issued, LENT.try_with(Arc::clone)) {
            locks.lock().extend(request.record.take().map(|it| it.locked));
        }
        delete(request.record.take()).await.map_err(unwritable)?;
    }
    requests.iter_mut().for_each(|it| it.name = None);
    Ok(())
}

impl Drop for Pending {
    fn drop(&mut self) {
        self.client.abandoned().lock().extend(self.name);
    }
}
