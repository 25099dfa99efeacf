//! What the device's gateways have given to the tools that keep a part and resume it later.
//!
//! The part outlasts the gateway that sent it, so this record does too. It only grows, by 16 bytes
//! for each content of each path. Without it, those tools resume nothing under a capability that
//! follows.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use axum::http::{HeaderMap, header};
use countdown_client::Capability;
use countdown_model::{Hash, Refusal, SharePath};
use tokio::task::spawn_blocking;

use crate::resuming::{Reader, may_have_changed};

/// Of a path's key, and of a content's hash.
const HALF_BYTES: usize = 8;

/// Notes that `content` goes to such a tool, unless it may have a part of other bytes.
///
/// Unless the capability `follows`, a path that the record lacks may be read from any byte.
pub async fn admit(
    folder: Option<&Path>,
    capability: &Capability,
    follows: bool,
    (path, content): (&SharePath, Hash),
    reader: Reader,
    headers: &HeaderMap,
) -> Result<(), Refusal> {
    let Some(resumes) = resumes(reader, headers) else { return Ok(()) };
    let key = blake3::hash(format!("{}/{path}", capability.terms().await?.share).as_bytes());
    let name = &key.to_hex()[..2];
    let file = folder.map(|folder| folder.join(name));
    let record = [&key.as_bytes()[..HALF_BYTES], &content.0[..HALF_BYTES]].concat();
    let is_safe = spawn_blocking(move || {
        let Some(file) = file else { return !(resumes && follows) };
        if resumes && !read(&file).is_ok_and(|all| is_only(&all, &record).unwrap_or(!follows)) {
            return false;
        }
        if let Err(error) = add(&file, &record) {
            tracing::warn!("a download was not recorded, so do not resume it: {error}");
        }
        true
    });
    if is_safe.await.is_ok_and(|it| it) { Ok(()) } else { Err(may_have_changed(path)) }
}

/// `None` for any other reader. A player seeks with the same ranges, so the tools are known by name.
fn resumes(reader: Reader, headers: &HeaderMap) -> Option<bool> {
    let tool = headers.get(header::USER_AGENT)?.to_str().ok()?.split('/').next()?;
    match (tool, reader) {
        _ if !["aria2", "Axel", "curl", "lftp", "Wget"].contains(&tool) => None,
        (_, Reader::Begins) => Some(false),
        // These fetch a file in several parts at once.
        (_, Reader::Resumes) | ("aria2" | "Axel" | "lftp", Reader::Seeks) => Some(true),
        _ => None,
    }
}

fn read(path: &Path) -> io::Result<Vec<u8>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        all => all,
    }
}

/// Whether `record` is the one content of its path, if that has any. A torn write may have shifted
/// those after it.
fn is_only(all: &[u8], record: &[u8]) -> Option<bool> {
    let mut found =
        all.windows(record.len()).filter(|it| it.starts_with(&record[..HALF_BYTES])).peekable();
    found.peek().is_some().then(|| found.all(|it| it == record))
}

fn add(path: &Path, record: &[u8]) -> io::Result<()> {
    let all = fs::read(path).unwrap_or_default();
    if all.windows(record.len()).any(|it| it == record) {
        return Ok(());
    }
    let folder = path.parent().unwrap_or(path);
    countdown_host::files::private_folder(folder)?;
    let mut file = File::options().append(true).create(true).open(path)?;
    file.write_all(record)?;
    file.sync_data()?;
    if all.is_empty() { File::open(folder)?.sync_all() } else { Ok(()) }
}
