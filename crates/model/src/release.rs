//! The version of a running program, and which programs work together.
//!
//! A released message never changes, and enums grow at their end. `testing/docs/releases.md` has the rules.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Refusal;

/// Names the set of messages that both ends of a connection know.
pub type Wire = u8;

/// The wires that this program speaks. A connection uses the newest that both ends speak.
pub const WIRES: RangeInclusive<Wire> = 9..=9;

/// The first wire of the releases that roll. Earlier programs do not know [`Refusal::Incompatible`].
const FIRST_ROLLING_WIRE: Wire = 9;

/// Major, minor and patch. It takes three bytes on the wire, so every pong can carry it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release([u16; 3]);

impl Release {
    /// The release of this program.
    pub const THIS: Self = Self([
        number(env!("CARGO_PKG_VERSION_MAJOR")),
        number(env!("CARGO_PKG_VERSION_MINOR")),
        number(env!("CARGO_PKG_VERSION_PATCH")),
    ]);
    /// Stands for a program that is too old to state its release.
    pub const UNSTATED: Self = Self([0; 3]);

    /// Refuses a program of this release, if the group has `required` a later one.
    pub fn meets(self, required: Option<Self>) -> Result<(), Refusal> {
        match required.filter(|required| self < *required) {
            None => Ok(()),
            Some(required) => Err(Refusal::Incompatible(format!(
                "this program is too old: it is release {self}, and the group requires {required} \
                 or later; upgrade it"
            ))),
        }
    }
}

/// Refuses a caller whose newest wire this program no longer speaks, in a form that it can read.
pub fn require_spoken(wire: Wire) -> Result<(), Refusal> {
    if WIRES.contains(&wire) {
        return Ok(());
    }
    let why = format!(
        "this program is too old: it speaks wire {wire}, and the group runs release {}, which \
         needs wire {}; upgrade it",
        Release::THIS,
        WIRES.start()
    );
    Err(if wire < FIRST_ROLLING_WIRE { Refusal::Denied(why) } else { Refusal::Incompatible(why) })
}

const fn number(text: &str) -> u16 {
    match u16::from_str_radix(text, 10) {
        Ok(number) => number,
        Err(_) => panic!("each part of a version is a number"),
    }
}

impl fmt::Display for Release {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::UNSTATED => write!(out, "0.7 or earlier"),
            Self([major, minor, patch]) => write!(out, "{major}.{minor}.{patch}"),
        }
    }
}

impl FromStr for Release {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        let parts: Option<Vec<u16>> = text.split('.').map(|part| part.parse().ok()).collect();
        parts.and_then(|parts| parts.try_into().ok()).map(Self).ok_or_else(|| {
            Refusal::BadInput(format!("a release has three numbers, such as {}", Self::THIS))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn releases_compare_by_number_and_have_three_parts() {
        let release = |text: &str| text.parse::<Release>();
        let (older, newer) = (release("0.9.12").unwrap(), release("0.10.0").unwrap());
        assert!(older.meets(Some(newer)).is_err());
        assert_eq!(
            [Some(older), Some(newer), None].map(|it| newer.meets(it)),
            [const { Ok(()) }; 3]
        );
        assert!(["", "0.8", "0.8.0.1", "0.8.x", "0.8.70000"].iter().all(|it| release(it).is_err()));
    }
}
