//! An entry as JSON, for the command and the gateway.

use countdown_content::Kind;
use countdown_model::Hash;
use serde::Serialize;

/// What programs are told of a name. Keys that do not apply are left out.
#[derive(Serialize)]
pub struct Described<'a> {
    name: &'a str,
    r#type: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub size: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    hash: Option<Hash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    modified_ns: Option<i64>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    executable: bool,
}

impl<'a> Described<'a> {
    pub fn new(name: &'a str, kind: &'a Kind) -> Self {
        let (r#type, target) = match kind {
            Kind::File(_) => ("file", None),
            Kind::Folder(_) => ("folder", None),
            Kind::Link(link) => ("link", Some(link.target())),
        };
        let (size, hash) = kind.file().map(|file| file.content()).unzip();
        let modified_ns = kind.modified().map(|modified| modified.0);
        let executable = kind.file().is_some_and(|file| file.attributes.executable);
        Self { name, r#type, size, hash, target, modified_ns, executable }
    }
}
