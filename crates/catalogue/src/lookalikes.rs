//! Refuses a new name that a person could take for another, by the rules of Unicode's UTS #39.
//!
//! Only new names are judged, and only by the leader, so a stored name stays usable whatever a later
//! release's Unicode tables say of it.

use std::num::NonZeroU32;

use countdown_model::{Name, Refusal};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use unicode_bidi::{Level, ParagraphBidiInfo};
use unicode_security::{
    GeneralSecurityProfile, RestrictionLevel, RestrictionLevelDetection, skeleton,
};

pub const ORDERS: [Order; 2] = [Order::Typed, Order::Bidirectional];

/// The names of one kind that are taken, by their skeletons. Names that look alike share one.
///
/// Skeletons come from Unicode's tables, so they are not stored. Reading a snapshot works them out.
#[derive(Clone, Default)]
pub struct Lookalikes(imbl::OrdSet<(Order, String, Option<Name>)>);

/// The order in which a name's characters are shown.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Order {
    /// As they were typed. Many terminals know no other.
    Typed,
    /// With right-to-left scripts reversed, in a line that runs from left to right.
    Bidirectional,
}

impl Lookalikes {
    pub fn insert(&mut self, name: &Name) {
        self.0.extend(ORDERS.map(|order| (order, order.skeleton_of(name), Some(name.clone()))));
    }

    pub fn remove(&mut self, name: &Name) {
        for order in ORDERS {
            self.0.remove(&(order, order.skeleton_of(name), Some(name.clone())));
        }
    }

    /// Accepts a name that is taken itself. `kind` is "device", "team" or "share".
    pub fn require_distinct(
        &self,
        name: &Name,
        kind: &str,
        orders: &[Order],
    ) -> Result<(), Refusal> {
        let alike: Vec<&Name> = orders.iter().flat_map(|order| self.alike(name, *order)).collect();
        if alike.contains(&name) {
            return Ok(());
        }
        let name = &if kind == "team" { name.without_team() } else { name.clone() };
        let text = name.as_str();
        let fault = if text.parse::<Name>()? != *name {
            "is not in Unicode form NFC".into()
        } else if let Some(other) = alike.first() {
            format!("looks like the {kind} `{}`", other.without_team())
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

    /// Refuses a new team if a name that it would give, `TEAM-1` and so on, looks like another that is taken.
    pub fn require_distinct_members(&self, team: &Name) -> Result<(), Refusal> {
        let stem = Order::Typed.skeleton_of(team);
        let near = self.0.range((Order::Typed, stem.clone(), None)..);
        let mut near = near.take_while(|it| it.1.starts_with(&stem)).filter_map(|it| it.2.as_ref());
        near.try_for_each(|name| require_unlike_member(name, team))
    }

    /// Refuses a new device whose name looks like one that a team would give.
    pub fn require_unlike_members(&self, name: &Name) -> Result<(), Refusal> {
        let stem = name.as_str().rsplit_once('-').and_then(|it| it.0.parse::<Name>().ok());
        let Some(team) = stem.and_then(|it| it.as_team().ok()) else { return Ok(()) };
        self.alike(&team, Order::Typed)
            .try_for_each(|it| require_unlike_member(name, &it.without_team()))
    }

    fn alike(&self, name: &Name, order: Order) -> impl Iterator<Item = &Name> {
        let own = order.skeleton_of(name);
        let from_here = self.0.range((order, own.clone(), None)..);
        let alike = from_here.take_while(move |other| (other.0, &other.1) == (order, &own));
        alike.filter_map(|(.., name)| name.as_ref())
    }
}

impl Order {
    fn skeleton_of(self, name: &Name) -> String {
        let text = name.as_str();
        if self == Self::Typed || text.is_ascii() {
            return skeleton(text).collect();
        }
        let line = ParagraphBidiInfo::new(text, Some(Level::ltr()));
        skeleton(&line.reorder_line(0..text.len())).collect()
    }
}

impl<'a> FromIterator<&'a Name> for Lookalikes {
    fn from_iter<T: IntoIterator<Item = &'a Name>>(names: T) -> Self {
        let mut all = Self::default();
        names.into_iter().for_each(|name| all.insert(name));
        all
    }
}

/// What format 3 stored in this place. It is now written empty, and skipped when read.
type Stored = Vec<(String, Option<Name>)>;

impl Serialize for Lookalikes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Stored::new().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Lookalikes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Stored::deserialize(deserializer).map(|_| Self::default())
    }
}

/// The very name is no lookalike, since the team skips a number that is taken.
fn require_unlike_member(name: &Name, team: &Name) -> Result<(), Refusal> {
    let own = Order::Typed.skeleton_of(name);
    let digit = |shown| ('0'..='9').find(|it| skeleton(&it.to_string()).eq([shown]));
    let digits =
        own.rsplit_once('-').and_then(|it| it.1.chars().map(digit).collect::<Option<String>>());
    match digits
        .and_then(|it| it.parse::<NonZeroU32>().ok())
        .map(|number| format!("{team}-{number}"))
    {
        Some(member) if member != name.as_str() && skeleton(&member).eq(own.chars()) => {
            Err(Refusal::BadInput(format!(
                "`{name}` looks like `{member}`, a name that the team `{team}` would give; choose another name"
            )))
        }
        _ => Ok(()),
    }
}

/// One script, or Latin beside Chinese, Japanese or Korean.
fn has_one_writing_system(word: &str) -> bool {
    word.check_restriction_level(RestrictionLevel::HighlyRestrictive)
}
