//! A path together with the Unicode form in which its writer has it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Refusal, SharePath};

/// A scene that names its texture finds it only under that very spelling.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Spelled {
    path: SharePath,
    /// `None` if it is spelled as `path` is.
    text: Option<Box<str>>,
}

impl Spelled {
    /// What the share calls it.
    pub fn path(&self) -> &SharePath {
        &self.path
    }

    pub fn text(&self) -> &str {
        self.text.as_deref().unwrap_or(self.path.as_str())
    }

    pub fn join(&self, rest: &str) -> Result<Self, Refusal> {
        format!("{}/{rest}", self.text()).parse()
    }
}

/// Takes what [`SharePath`] takes.
impl FromStr for Spelled {
    type Err = Refusal;

    fn from_str(typed: &str) -> Result<Self, Refusal> {
        let path: SharePath = typed.parse()?;
        let text = Vec::from_iter(typed.split('/').filter(|it| !matches!(*it, "" | "."))).join("/");
        Ok(Self { text: (text != path.as_str()).then(|| text.into()), path })
    }
}

impl TryFrom<String> for Spelled {
    type Error = Refusal;

    fn try_from(text: String) -> Result<Self, Refusal> {
        text.parse()
    }
}

impl From<Spelled> for String {
    fn from(spelled: Spelled) -> Self {
        spelled.text().into()
    }
}

impl From<&SharePath> for Spelled {
    fn from(path: &SharePath) -> Self {
        Self { path: path.clone(), text: None }
    }
}

impl From<&Spelled> for Spelled {
    fn from(spelled: &Spelled) -> Self {
        spelled.clone()
    }
}

impl fmt::Display for Spelled {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_name_keeps_its_own_form() {
        let spelled = "./caf\u{e9}//".parse::<Spelled>().unwrap().join("the\u{301}").unwrap();
        assert_eq!(spelled.text(), "caf\u{e9}/the\u{301}");
        assert_eq!(spelled.path().as_str(), "caf\u{e9}/th\u{e9}");
        assert!(spelled.join("..").is_err());
    }
}
