//! Keeps other users of the machine, and pages in its browsers, away from the capability.

use std::fmt::Display;
use std::net::IpAddr;

use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, header};
use countdown_model::{Refusal, SharePath};
use headers::{HeaderMapExt, Host};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'.').remove(b'-').remove(b'_');
const PAGE_POLICY: &str = "sandbox allow-same-origin allow-downloads; default-src 'none'; \
                           img-src 'self'; media-src 'self'";

/// The path that `request` names, if it came by a loopback name and knows the secret.
pub fn admit(request: &Parts, secret: &str) -> Result<SharePath, Refusal> {
    if !request.headers.typed_get::<Host>().is_some_and(|host| is_loopback(host.hostname())) {
        return Err(Refusal::Denied("the Host header must name a loopback address".into()));
    }
    let (prefix, path) = split_secret(request.uri.path());
    // Hashes compare in constant time.
    if blake3::hash(prefix.as_bytes()) != blake3::hash(secret.as_bytes()) {
        return Err(Refusal::Denied("use the base URL that this gateway printed".into()));
    }
    decode_path(path)
}

/// The first part of a URL's path without the number of any viewing, and the rest.
pub fn split_secret(target: &str) -> (&str, &str) {
    let target = target.trim_start_matches('/');
    let (first, rest) = target.split_once('/').unwrap_or((target, ""));
    (first.split_once('~').map_or(first, |it| it.0), rest)
}

/// The path in a share that this part of a URL names.
pub fn decode_path(path: &str) -> Result<SharePath, Refusal> {
    let path = percent_decode_str(path).decode_utf8();
    path.map_err(|_| Refusal::BadInput("the path is not UTF-8".into()))?.parse()
}

/// A name as one part of a URL.
pub fn encode_name(name: &str) -> impl Display {
    utf8_percent_encode(name, RESERVED)
}

/// Keeps a reply out of caches, and a shared page from running or leaking the base URL.
pub fn confine(headers: &mut HeaderMap) {
    for (name, value) in [
        (header::CACHE_CONTROL, "no-store"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CONTENT_SECURITY_POLICY, PAGE_POLICY),
    ] {
        headers.entry(name).or_insert(HeaderValue::from_static(value));
    }
}

/// Any other name may be an outside site's that was pointed at loopback.
pub fn is_loopback(host: &str) -> bool {
    host.eq_ignore_ascii_case("localhost")
        || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

#[cfg(test)]
mod tests {
    use axum::http::Request;
    use countdown_model::Outcome;

    use super::*;

    fn admitted(host: &str, target: &str) -> Result<String, Outcome> {
        let request = Request::get(target).header(header::HOST, host).body(()).unwrap();
        let path = admit(&request.into_parts().0, "key").map_err(|refusal| refusal.outcome())?;
        Ok(path.as_str().into())
    }

    #[test]
    fn only_loopback_hosts_with_the_secret_get_in() {
        for host in ["127.0.0.1:80", "[::1]:80", "LocalHost"] {
            assert_eq!(admitted(host, "/key"), Ok(String::new()));
        }
        for host in ["localhost.example", "127.0.0.1.example:80", "192.0.2.1", ""] {
            assert_eq!(admitted(host, "/key/a"), Err(Outcome::Denied));
        }
        for target in ["/", "/ke/a", "/keys/a", "/a/key"] {
            assert_eq!(admitted("localhost", target), Err(Outcome::Denied));
        }
    }

    #[test]
    fn paths_are_decoded_and_never_climb() {
        assert_eq!(admitted("localhost", "/key//a%20b+/e%CC%81"), Ok("a b+/\u{e9}".into()));
        for target in ["/key/../x", "/key/%2e%2e/x", "/key/%00", "/key/%ff"] {
            assert_eq!(admitted("localhost", target), Err(Outcome::BadInput));
        }
    }
}
