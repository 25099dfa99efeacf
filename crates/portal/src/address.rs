//! The portal's certificate, and the URL that its links start with.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use axum::http::Uri;
use countdown_gateway::http::is_loopback;
use countdown_model::{Refusal, escape};
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;
use webpki::EndEntityCert;

/// A certificate chain with its key.
pub struct Certificate {
    own: CertificateDer<'static>,
    config: Arc<ServerConfig>,
}

/// It ends in a slash.
#[derive(Debug)]
pub struct PublicUrl {
    text: String,
    /// Its path, with no slash at the end.
    prefix: String,
}

impl Certificate {
    /// Reads two PEM files. The portal's own certificate comes first in `chain`.
    pub fn load(chain: &Path, key: &Path) -> Result<Self, Refusal> {
        let unread = |path: &Path, what, error: pem::Error| {
            let path = escape(&path.to_string_lossy()).into_owned();
            Refusal::BadInput(format!(
                "cannot read a {what} in `{path}` ({error}); name a PEM file"
            ))
        };
        let text = read_pem(chain).map_err(|it| unread(chain, "certificate", it))?;
        let own = CertificateDer::from_pem_slice(&text);
        let all: Result<_, _> = CertificateDer::pem_slice_iter(&text).collect();
        let (own, all) =
            own.and_then(|own| Ok((own, all?))).map_err(|it| unread(chain, "certificate", it))?;
        let key = read_pem(key)
            .and_then(|text| PrivateKeyDer::from_pem_slice(&text))
            .map_err(|it| unread(key, "private key", it))?;
        let config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(all, key));
        let mut config = config.map_err(|error| {
            Refusal::BadInput(format!(
                "cannot use that certificate ({error}); check that --key is its key"
            ))
        })?;
        config.alpn_protocols = vec![b"http/1.1".into(), b"http/1.0".into()];
        Ok(Self { own, config: config.into() })
    }

    pub(crate) fn acceptor(&self) -> TlsAcceptor {
        self.config.clone().into()
    }

    /// Its first name that is no pattern, unless it is valid for `ip` itself.
    fn name_for(&self, ip: IpAddr) -> Option<String> {
        let own = EndEntityCert::try_from(&self.own).ok()?;
        own.verify_is_valid_for_subject_name(&ip.into()).err()?;
        own.valid_dns_names().find(|name| !name.contains('*')).map(Into::into)
    }
}

/// The parser skips a section that does not start its line, as after a byte order mark, or after `cat`
/// of a file with no last newline.
fn read_pem(path: &Path) -> Result<Vec<u8>, pem::Error> {
    let bytes = std::fs::read(path).map_err(pem::Error::Io)?;
    Ok(String::from_utf8_lossy(&bytes)
        .replace('\u{feff}', "")
        .replace("----------BEGIN ", "-----\n-----BEGIN ")
        .into())
}

impl PublicUrl {
    /// Refuses a set-up in which a link's secret would cross the internet unencrypted.
    pub fn choose(
        bound: SocketAddr,
        certificate: Option<&Certificate>,
        stated: Option<&str>,
    ) -> Result<Self, Refusal> {
        let refuse = |why: &str| Err(Refusal::BadInput(why.into()));
        let text = match (stated, certificate.map(|it| it.name_for(bound.ip()))) {
            (Some(url), _) => url.into(),
            (None, None) => format!("http://{bound}"),
            (None, Some(Some(name))) if bound.port() == 443 => format!("https://{name}"),
            (None, Some(Some(name))) => format!("https://{name}:{}", bound.port()),
            (None, Some(None)) if bound.ip().is_unspecified() => {
                return refuse("the certificate names no one host; add --url https://HOST");
            }
            (None, Some(None)) => format!("https://{bound}"),
        };
        let uri = text.parse::<Uri>().ok().filter(|_| !text.contains(['?', '#', '@']));
        let parts = uri.as_ref().and_then(|it| Some((it.scheme_str()?, it.host()?, it.path())));
        let path = match parts.filter(|(_, host, _)| !host.is_empty()) {
            Some(("https", _, path)) => path,
            Some(("http", host, path))
                if certificate.is_none() && is_loopback(host) && bound.ip().is_loopback() =>
            {
                path
            }
            Some(("http", ..)) if stated.is_none() => {
                return refuse(
                    "off loopback a portal needs TLS; add --cert and --key, or name the proxy \
                     that encrypts for it with --url https://HOST",
                );
            }
            _ => {
                return refuse(
                    "links are secrets, so --url must be https://HOST, and perhaps a path",
                );
            }
        };
        let prefix = path.trim_end_matches('/').into();
        Ok(Self { text: format!("{}/", text.trim_end_matches('/')), prefix })
    }

    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// The part of a request's path that follows this URL. A proxy may have taken off the rest.
    pub fn below<'a>(&self, target: &'a str) -> &'a str {
        target.strip_prefix(&self.prefix).filter(|rest| rest.starts_with('/')).unwrap_or(target)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(bound: &str, stated: Option<&str>) -> Option<PublicUrl> {
        PublicUrl::choose(bound.parse().unwrap(), None, stated).ok()
    }

    #[test]
    fn plain_http_is_only_for_loopback_or_behind_a_proxy_that_encrypts() {
        assert_eq!(chosen("[::1]:80", None).unwrap().as_str(), "http://[::1]:80/");
        assert_eq!(
            chosen("0.0.0.0:80", Some("https://a.test")).unwrap().as_str(),
            "https://a.test/"
        );
        assert!(chosen("127.0.0.1:80", Some("http://localhost:81")).is_some());
        assert!(chosen("0.0.0.0:80", None).is_none());
        assert!(chosen("0.0.0.0:80", Some("http://localhost")).is_none());
        for bad in ["http://a.test", "a.test", "https://", "https://a.test/?x", "https://a b", ""] {
            assert!(chosen("127.0.0.1:80", Some(bad)).is_none(), "{bad}");
        }
    }

    #[test]
    fn a_proxy_may_keep_the_urls_path_or_take_it_off() {
        let url = chosen("127.0.0.1:80", Some("https://a.test/c/")).unwrap();
        assert_eq!([url.below("/c/c0de/f"), url.below("/c0de/f")], ["/c0de/f"; 2]);
    }
}
