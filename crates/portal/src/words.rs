//! Refusals in a viewer's words. A viewer is outside the group, so they name no device or command.

use std::borrow::Cow;

use bytesize::ByteSize;
use countdown_client::BLOCK_BYTES;
use countdown_model::query::CapView;
use countdown_model::{CapId, Outcome, Refusal, SharePath, escape};
use serde::Serialize;

/// What happened, and one thing to do.
#[derive(Clone, Serialize)]
pub struct Words {
    pub title: &'static str,
    pub advice: Cow<'static, str>,
    /// Whether the same request may work later.
    pub may_pass: bool,
}

pub fn of(refusal: &Refusal) -> Words {
    let (title, advice) = match (refusal, refusal.outcome()) {
        (Refusal::Revoked | Refusal::Removed, _) => {
            ("This link was revoked", "If you still need the files, ask its sender for a new one.")
        }
        (_, Outcome::Denied) => (
            "This link is not valid",
            "Check that you copied all of it, or ask its sender for a new one.",
        ),
        (_, Outcome::Exhausted) => {
            ("This link is used up", "Ask its sender to top it up. The same link then works again.")
        }
        (_, Outcome::NotFound | Outcome::BadInput) => {
            ("This link has no such file", "Open the link as it was sent, to see what it has.")
        }
        (_, Outcome::Replaced) => (
            "This file may have been replaced",
            "Load it again from the start. If that fails, ask the sender for a new link.",
        ),
        (_, Outcome::Corrupt) => {
            ("This file does not match its checksum", "Ask the sender to share it again.")
        }
        (_, Outcome::Unavailable | Outcome::LocalFault) => {
            ("The files cannot be reached right now", "Try again in a minute.")
        }
    };
    let may_pass = matches!(
        refusal.outcome(),
        Outcome::Exhausted | Outcome::Unavailable | Outcome::LocalFault
    );
    Words { title, advice: advice.into(), may_pass }
}

/// The page repeats an upload's request for as long as its refusal may pass.
pub fn of_upload(refusal: &Refusal) -> Words {
    let (title, advice) = match (refusal, refusal.outcome()) {
        (Refusal::Revoked | Refusal::Removed, _) => {
            ("This link was revoked", "Ask its sender for a new one.".into())
        }
        (_, Outcome::Denied) => return of(refusal),
        (_, Outcome::Exhausted) => (
            "This link has too little room left",
            "Ask its sender to top it up, and try again.".into(),
        ),
        (_, Outcome::NotFound) => ("This upload was dropped", "Try again, to send it anew.".into()),
        (_, Outcome::BadInput) => ("These files cannot be sent", format!("{refusal}.").into()),
        (_, Outcome::Unavailable) => {
            ("Files cannot be taken right now", "It goes on by itself.".into())
        }
        _ => {
            ("The files were not delivered", "Tell the link's sender, and try again later.".into())
        }
    };
    Words { title, advice, may_pass: refusal.outcome() == Outcome::Unavailable }
}

/// A name or a label, with control characters spelled out. A backslash stays one.
pub fn shown(text: &str) -> String {
    Vec::from_iter(text.split('\\').map(escape)).join("\\")
}

/// A unit pays for at most a block, so this is an upper bound.
pub fn amount_left(view: &CapView) -> String {
    match view.reads_left {
        0 => "Used up".into(),
        units => format!("Up to {} left", size(units.saturating_mul(BLOCK_BYTES))),
    }
}

pub fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}

/// Tells the operator the real cause, if it is one that a viewer cannot bring about.
pub fn log(link: CapId, path: &SharePath, refusal: &Refusal) {
    if is_the_operators(refusal) {
        tracing::warn!("link {link} could not serve `{path}`: {refusal}");
    }
}

pub fn log_upload(link: CapId, refusal: &Refusal) {
    if is_the_operators(refusal) {
        tracing::warn!("link {link} could not take an upload: {refusal}");
    }
}

fn is_the_operators(refusal: &Refusal) -> bool {
    matches!(refusal.outcome(), Outcome::Unavailable | Outcome::LocalFault | Outcome::Corrupt)
}
