//! The options in a URL.

use axum::http::request::Parts;

/// Any other part of a query is ignored, since mail programs add their own.
pub fn option<'a>(request: &'a Parts, name: &str) -> Option<&'a str> {
    let pairs = request.uri.query()?.split('&');
    pairs.map(|it| it.split_once('=').unwrap_or((it, ""))).find(|it| it.0 == name).map(|it| it.1)
}
