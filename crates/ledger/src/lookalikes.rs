//! Refuses a new name that a person could take for another, by the rules of Unicode's UTS #39.
//!
//! Only new names are judged, so a stored name stays usable whatever the rules say of it.

use countdown_model::{Name, Refusal};
use serde::{Deserialize, Serialize};
use unicode_security::{
    GeneralSecurityProfile, RestrictionLevel, RestrictionLevelDetection, skeleton,
};

/// The names of one kind that are taken, by their skeletons. Names that look alike share one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lookalikes(imbl::OrdSet<(String, Option<Name>)>);

impl Lookalikes {
    pub fn insert(&mut self, name: &Name) {
        self.0.insert((skeleton_of(name), Some(name.clone())));
    }

    pub fn remove(&mut self, name: &Name) {
        self.0.remove(&(skeleton_of(name), Some(name.clone())));
    }

    /// Accepts a name that is taken itself. `kind` is "device" or "share".
    pub fn require_distinct(&self, name: &Name, kind: &str) -> Result<(), Refusal> {
        let own = skeleton_of(name);
        let from_here = self.0.range((own.clone(), None)..);
        let alike = from_here.take_while(|(other, _)| *other == own);
        let alike: Vec<&Name> = alike.filter_map(|(_, name)| name.as_ref()).collect();
        if alike.contains(&name) {
            return Ok(());
        }
        let text = name.as_str();
        let fault = if let Some(other) = alike.first() {
            format!("looks like the {kind} `{other}`")
        } else if let Some(odd) = text.chars().find(|c| !c.identifier_allowed()) {
            format!("has U+{:04X}, which is invisible or easily mistaken", u32::from(odd))
        } else if !text.split(['-', '_', '.']).all(has_one_writing_system) {
            "mixes scripts within a word".into()
        } else {
            return Ok(());
        };
        let spelled =
            if text.is_ascii() { String::new() } else { format!(" ({})", text.escape_default()) };
        Err(Refusal::BadInput(format!("`{name}`{spelled} {fault}; choose another name")))
    }
}

impl<'a> FromIterator<&'a Name> for Lookalikes {
    fn from_iter<T: IntoIterator<Item = &'a Name>>(names: T) -> Self {
        Self(names.into_iter().map(|name| (skeleton_of(name), Some(name.clone()))).collect())
    }
}

fn skeleton_of(name: &Name) -> String {
    skeleton(name.as_str()).collect()
}

/// One script, or Latin beside Chinese, Japanese or Korean.
fn has_one_writing_system(word: &str) -> bool {
    word.check_restriction_level(RestrictionLevel::HighlyRestrictive)
}
