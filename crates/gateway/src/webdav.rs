//! `PROPFIND`, by which rclone lists a folder with its files' sizes and dates. See
//! `journal/webdav-for-rclone.md`.
//!
//! rclone passes over an entry that has a bad status or an address outside the folder, and `sync` then
//! deletes its copy. So no entry has such a status, and addresses are relative, to hold behind any proxy.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::body::Body;
use axum::http::request::Parts;
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use countdown_client::{Entry, FileEntry};
use countdown_host::Need;
use countdown_model::{Refusal, ShareId, SharePath};
use hyper::ext::ReasonPhrase;
use tokio::time::timeout;

use crate::guard::encode_name;
use crate::parts::PartsRecord;
use crate::refusal;
use crate::resuming::{Part, Sent};
use crate::tools::is_rclone;

/// The methods that a gateway and a portal answer.
pub const ALLOWED: &str = "GET, HEAD, PROPFIND";
const MAX_BODY_BYTES: usize = 16 << 10;
const BODY_LIMIT: Duration = Duration::from_secs(10);
/// rclone's requests name it under the vendors for which it compares dates.
const OWNCLOUD: &str = "http://owncloud.org/ns";
const RCLONE_ADVICE: &str =
    "use :webdav: with --webdav-url URL --webdav-vendor owncloud --multi-thread-streams 0";
const START: &str = "<?xml version=\"1.0\" encoding=\"utf-8\"?>\n<multistatus xmlns=\"DAV:\">\n";

/// One request. Its reply has the same properties, whichever it names.
#[derive(Clone)]
pub struct Propfind {
    /// As it was asked for, with any links on the way.
    path: SharePath,
    /// Its URL relative to the request's, with no slash at the end.
    address: String,
    has_slash: bool,
    wants_entries: bool,
    /// Where to record the sizes that it tells, if the files at these URLs can change.
    record: Option<(Arc<PartsRecord>, ShareId)>,
}

pub fn is_propfind(method: &Method) -> bool {
    method == "PROPFIND"
}

/// The reply to rclone's GET or HEAD of a folder. Given a page, it would send a HEAD for each name,
/// and drop each whose HEAD fails.
pub fn page_refusal(request: &Parts) -> Option<Response> {
    is_rclone(&request.headers).then(|| advise_rclone("Not for :http:, which can skip files"))
}

/// The reply to rclone's range of a file that has changed. It would ask for the same ranges each time.
pub(crate) fn range_refusal(request: &Parts, refusal: &Refusal) -> Option<Response> {
    let advice = "This file has changed; copy it with --multi-thread-streams 0";
    is_rclone(&request.headers).then(|| with_advice(refusal.clone(), advice))
}

fn advise_rclone(why: &str) -> Response {
    let advice = format!("{why}; {RCLONE_ADVICE}");
    with_advice(Refusal::BadInput(advice.clone()), &advice)
}

/// The advice is in the status line, since `:http:` shows no body.
fn with_advice(refusal: Refusal, advice: &str) -> Response {
    let reason = ReasonPhrase::try_from(advice.as_bytes()).expect("advice is one line of ASCII");
    let mut reply = refusal::reply(refusal);
    reply.extensions_mut().insert(reason);
    reply
}

fn refuse(status: StatusCode, why: &str) -> Response {
    (status, refusal::reply(Refusal::BadInput(why.into()))).into_response()
}

impl Propfind {
    /// Ends the text of a folder. A reply that is cut off before this is no XML, and fails.
    pub const END: &str = "</multistatus>\n";

    /// Fails with the reply that refuses `request`.
    pub async fn read(request: &Parts, body: Body, path: SharePath) -> Result<Self, Box<Response>> {
        let wants_entries = match request.headers.get("depth").map(|it| it.as_bytes()) {
            Some(b"0") => false,
            Some(b"1") => true,
            _ => return Err(refuse(StatusCode::FORBIDDEN, "`Depth` must be 0 or 1").into()),
        };
        let Ok(Ok(body)) = timeout(BODY_LIMIT, axum::body::to_bytes(body, MAX_BODY_BYTES)).await
        else {
            return Err(refuse(StatusCode::BAD_REQUEST, "the body is too long, or late").into());
        };
        // It would keep an old frame in place of its retake.
        if is_rclone(&request.headers) && !String::from_utf8_lossy(&body).contains(OWNCLOUD) {
            return Err(advise_rclone("With this vendor rclone may compare only sizes").into());
        }
        let name = request.uri.path().rsplit('/').next().unwrap_or_default();
        let address = match name {
            "" => ".".into(),
            name => format!("./{}", html_escape::encode_text(name)),
        };
        Ok(Self { path, address, has_slash: name.is_empty(), wants_entries, record: None })
    }

    /// Records each size as a HEAD does, so that a range which stops at it is refused after a change.
    pub fn recording_in(self, record: Option<(Arc<PartsRecord>, ShareId)>) -> Self {
        Self { record, ..self }
    }

    pub fn path(&self) -> &SharePath {
        &self.path
    }

    /// Whether its depth is 1.
    pub fn wants_entries(&self) -> bool {
        self.wants_entries
    }

    /// The reply, if the path leads to `file`.
    pub async fn file_reply(&self, file: FileEntry) -> Response {
        // rclone would see an empty folder.
        if self.has_slash {
            return refuse(StatusCode::CONFLICT, &format!("`{}` is no folder", self.path));
        }
        let told = self.tell(vec![(self.path.clone(), file)]).await.pop();
        Self::reply([START, &element(&self.address, told), Self::END].concat())
    }

    /// The reply, if the path leads nowhere by `refusal`. Under 404, rclone's mount would show a
    /// broken symbolic link as an empty folder.
    pub fn broken_link_reply(&self, refusal: Refusal) -> Result<Response, Refusal> {
        match refusal {
            Refusal::NoSuchPath(target) if self.wants_entries && !self.path.is_within(&target) => {
                let why = format!("`{}` is a symbolic link to nothing that is shown", self.path);
                Ok(refuse(StatusCode::CONFLICT, &why))
            }
            other => Err(other),
        }
    }

    /// Begins the text of a folder.
    pub fn start(&self) -> String {
        [START, &element(&self.address, None)].concat()
    }

    /// The text for `entries`, given the file that each is or leads to. A symbolic link that leads to
    /// nothing is shown as a folder, so that a copy fails at it, and has no made-up size to act on.
    pub async fn entries(
        &self,
        entries: &[Entry],
        files: &[Option<FileEntry>],
    ) -> Result<String, Refusal> {
        let with_path = |(entry, file): (&Entry, &Option<FileEntry>)| {
            file.map(|file| Ok((self.path.join(&entry.name)?, file)))
        };
        let paths: Result<_, Refusal> = entries.iter().zip(files).filter_map(with_path).collect();
        let mut told = self.tell(paths?).await.into_iter();
        let elements = entries.iter().zip(files).map(|(entry, file)| {
            let address = format!("{}/{}", self.address, encode_name(entry.spelled()));
            element(&address, file.and_then(|_| told.next()))
        });
        Ok(elements.collect())
    }

    pub fn reply(text: impl Into<Body>) -> Response {
        let media = [(header::CONTENT_TYPE, "application/xml; charset=utf-8")];
        (StatusCode::MULTI_STATUS, media, text.into()).into_response()
    }

    /// What a HEAD would say of each of `files`.
    async fn tell(&self, files: Vec<(SharePath, FileEntry)>) -> Vec<Properties> {
        let (paths, files): (Vec<_>, Vec<_>) = files.into_iter().unzip();
        let mut all =
            Vec::from_iter(files.iter().map(|it| Sent { part: Part::Headers, ..Sent::of(*it) }));
        if let Some((record, share)) = &self.record {
            for (sent, history) in
                all.iter_mut().zip(record.histories(*share, &paths, Need::Optional).await)
            {
                *sent = history.dated_after_others(*sent);
            }
            let rows = || paths.iter().zip(all.iter().copied());
            if let Err(error) = record.write(*share, rows(), Need::Optional).await {
                tracing::warn!(
                    "a listing of `{}` cannot be recorded on the disk: {error}",
                    self.path
                );
                rows().for_each(|(path, sent)| record.remember(*share, path, sent));
                record.catch_up_later();
            }
        }
        let properties = |(file, sent): (FileEntry, Sent)| Properties {
            size: file.size,
            modified: sent.last_modified(file),
        };
        files.into_iter().zip(all).map(properties).collect()
    }
}

/// Those of a file.
struct Properties {
    size: u64,
    modified: Option<SystemTime>,
}

/// Describes a file, or else a folder. The `address` holds nothing that XML must escape.
fn element(address: &str, file: Option<Properties>) -> String {
    let (slash, properties) = match file {
        None => ("/", "<resourcetype><collection/></resourcetype>".into()),
        Some(Properties { size, modified }) => {
            let date = modified.map(httpdate::fmt_http_date);
            let date = date.map(|it| format!("<getlastmodified>{it}</getlastmodified>"));
            let date = date.unwrap_or_default();
            ("", format!("<resourcetype/><getcontentlength>{size}</getcontentlength>{date}"))
        }
    };
    format!(
        "<response><href>{address}{slash}</href><propstat><prop>{properties}</prop>\
         <status>HTTP/1.1 200 OK</status></propstat></response>\n"
    )
}
