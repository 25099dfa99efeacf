//! Which routes through symbolic links a tool may copy a folder by. Pure.
//!
//! wget and rclone take a linked folder for one more folder, and would walk every route between
//! folders that link to each other. The servers refuse by this rule, and `link --passes` prices by it.

use std::borrow::Borrow;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use countdown_client::{Entry, Kind};
use countdown_model::portal::MAX_LINKS_TO_A_FOLDER;
use countdown_model::{Refusal, SharePath};

use crate::refusal;

/// The symbolic links that were followed on the way to a folder.
#[derive(Clone, Copy)]
pub struct Route<'a>(pub &'a [SharePath]);

impl Route<'_> {
    /// Whether the route has come out of `folder` by a link.
    pub fn has_left(self, folder: &SharePath) -> bool {
        self.0.iter().any(|link| link.is_within(folder))
    }

    /// Whether a tool may copy `folder`, whose own links name `targets`.
    pub fn may_copy(
        self,
        folder: &SharePath,
        targets: impl IntoIterator<Item = impl Borrow<SharePath>>,
    ) -> bool {
        // A link to a folder above itself is refused alone, and spares the folder that it lies in.
        let leads_back = |target: &SharePath| self.has_left(target) && !folder.is_within(target);
        self.0.len() <= MAX_LINKS_TO_A_FOLDER
            && !self.has_left(folder)
            && !targets.into_iter().any(|target| leads_back(target.borrow()))
    }

    /// Fails unless a tool may copy `folder`, which has `entries`.
    pub fn check(self, folder: &SharePath, entries: &[Entry]) -> Result<(), Circle> {
        let target = |entry: &Entry| match &entry.kind {
            Kind::Link(link) => {
                link.resolved(&folder.join(&entry.name).ok()?).parse::<SharePath>().ok()
            }
            _ => None,
        };
        let may_copy =
            self.0.is_empty() || self.may_copy(folder, entries.iter().filter_map(target));
        if may_copy { Ok(()) } else { Err(Circle) }
    }
}

/// A route that no tool may copy by.
pub struct Circle;

impl From<Circle> for Refusal {
    fn from(Circle: Circle) -> Self {
        Self::BadInput(
            "this folder is reached by a circle of symbolic links, or by too many".into(),
        )
    }
}

impl IntoResponse for Circle {
    fn into_response(self) -> Response {
        (StatusCode::LOOP_DETECTED, refusal::reply(self.into())).into_response()
    }
}
