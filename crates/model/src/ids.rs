//! Identifiers. Those that people see are lowercase hex as text and raw bytes on the wire.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::path::steers;
use crate::{Refusal, escape, limits};

macro_rules! hex_id {
    ($(#[$doc:meta])* $name:ident, $bytes:literal, $what:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $bytes]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl FromStr for $name {
            type Err = Refusal;

            fn from_str(text: &str) -> Result<Self, Refusal> {
                hex::FromHex::from_hex(text).map(Self).map_err(|_| {
                    let (text, digits) = (escape(text), 2 * $bytes);
                    Refusal::BadInput(format!("`{text}` is not {} ({digits} hex digits)", $what))
                })
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
                } else {
                    Deserialize::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}

hex_id!(
    /// A device's Ed25519 public key.
    DeviceId, 32, "a device key"
);
hex_id!(
    /// A BLAKE3 hash: of a file, or the root of a share version.
    Hash, 32, "a hash"
);
hex_id!(
    /// A grantor group. Drawn at random when the group is founded or restored.
    GroupId, 16, "a group id"
);
hex_id!(
    /// A capability's public id. Never reused. The ledger derives it from a serial number and its
    /// group, scrambled so that short prefixes tell capabilities apart.
    CapId, 8, "a capability id"
);
hex_id!(
    /// Names an invitation, and admits nobody. It is the start of the hash of the secret.
    InvitationId, 8, "an invitation's id"
);

impl InvitationId {
    pub fn of(secret_hash: Hash) -> Self {
        Self(std::array::from_fn(|at| secret_hash.0[at]))
    }

    /// All the hashes that have this id.
    pub fn hashes(self) -> RangeInclusive<Hash> {
        let padded = |pad| Hash(std::array::from_fn(|at| self.0.get(at).copied().unwrap_or(pad)));
        padded(0)..=padded(u8::MAX)
    }
}

/// A share, across all its versions.
pub type ShareId = u32;
/// One start of one serving peer (an incarnation). Unique in its group.
pub type RunId = u64;
/// One leaf's units at one run. Chosen by the peer, and never reused within the run.
pub type LineId = u64;
/// An index in the group's log.
pub type Position = u64;

const TEAM: &str = "team:";

/// The name of a device or a share: letters, digits, `-`, `_` and `.`, led by a letter or digit.
/// Where a team stands among holders, its name follows `team:`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(Box<str>);

impl Name {
    /// The name as text, safe to print.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Reads a holder as people type it: a device's name, or `team:NAME`.
    pub fn of_holder(text: &str) -> Result<Self, Refusal> {
        text.strip_prefix(TEAM).map_or_else(|| text.parse(), |team| team.parse::<Self>()?.as_team())
    }

    /// The team of this name, as a holder: `team:NAME`.
    pub fn as_team(&self) -> Result<Self, Refusal> {
        let holder = format!("{TEAM}{self}");
        if self.is_team() || holder.len() > limits::NAME_BYTES {
            return Err(Refusal::BadInput(format!("`{self}` cannot be a team's name")));
        }
        Ok(Self(holder.into()))
    }

    pub fn is_team(&self) -> bool {
        self.0.starts_with(TEAM)
    }

    /// Undoes [`Self::as_team`].
    pub fn without_team(&self) -> Self {
        Self(self.0.strip_prefix(TEAM).unwrap_or(&self.0).into())
    }

    fn made_of(name: String, is_letter: fn(char) -> bool) -> Result<Self, Refusal> {
        let plain =
            name.starts_with(is_letter) && name.chars().all(|c| is_letter(c) || "-_.".contains(c));
        if plain && name.len() <= limits::NAME_BYTES {
            return Ok(Self(name.into()));
        }
        Err(Refusal::BadInput(format!(
            "`{}` is not a name: use up to {} letters, digits, `-`, `_` or `.`, \
             starting with a letter or digit",
            escape(&name),
            limits::NAME_BYTES
        )))
    }
}

/// Reads a name as people type it, in any Unicode form.
impl FromStr for Name {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        let name: String = unicode_normalization::UnicodeNormalization::nfc(text).collect();
        Self::made_of(name, char::is_alphanumeric)
    }
}

/// Reads a name that was stored or sent, and leaves it as it is. No Unicode table takes part, so
/// every build reads the same. The grantors admit a new name only if it could have been typed.
impl TryFrom<String> for Name {
    type Error = Refusal;

    fn try_from(text: String) -> Result<Self, Refusal> {
        let is_letter = |c: char| c.is_ascii_alphanumeric() || !(c.is_ascii() || steers(c));
        match text.strip_prefix(TEAM) {
            Some(team) => Self::made_of(team.into(), is_letter)?.as_team(),
            None => Self::made_of(text, is_letter),
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}
