//! The ledger as numbered parts, so that one list declares, stores and reads them all.

use std::io;
use std::ops::RangeInclusive;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Names a stored layout together with the rules that replay its log.
pub type Format = u8;
/// The number under which a part is stored.
pub type Tag = u16;

/// The newest format that this release knows.
pub const FORMAT: Format = 10;
/// A leader puts this format in force by itself, as no earlier program can be a member beside it.
/// Each later one waits for an administrator.
pub const FIRST_ROLLING_FORMAT: Format = 9;
/// The crate `upgrade` converts the one before.
pub const OLDEST_FORMAT: Format = 3;

/// The part that has what format 7 added to the records of part 6.
pub const RESERVES: Tag = 59;
/// The devices, among whose numbers format 7 was the first to have gaps.
pub const DEVICES: Tag = 2;
/// The audit trail, whose rows format 7 was the first to pack.
pub const TRAIL: Tag = 12;

/// A field of the ledger.
pub trait Part: Send {
    /// Replaces it by the value at the front of `bytes`.
    fn read(&mut self, bytes: &mut &[u8]) -> postcard::Result<()>;
}

pub trait PartWriter {
    fn write_part(&mut self, tag: Tag, part: &impl Serialize) -> io::Result<()>;
}

impl<T: DeserializeOwned + Send> Part for T {
    fn read(&mut self, bytes: &mut &[u8]) -> postcard::Result<()> {
        (*self, *bytes) = postcard::take_from_bytes(bytes)?;
        Ok(())
    }
}

/// The parts that `format` was the first to store.
pub fn added_by(format: Format) -> RangeInclusive<Tag> {
    match format {
        ..=3 => 1..=13,
        4 => 14..=25,
        5 => 26..=33,
        6 => 34..=45,
        7 => 46..=80,
        8 => 81..=113,
        9 => 114..=199,
        10 => 200..=249,
        _ => 250..=Tag::MAX,
    }
}

/// Declares `Ledger` from its parts that start empty. Parts 1 and 6 need the group's id instead.
macro_rules! ledger_of_parts {
    ($($(#[$doc:meta])* $tag:literal => $name:ident: $kind:ty,)*) => {
        /// The whole replicated state. A clone shares its pages with the original until either
        /// changes them, so a snapshot can be written from a clone while the original carries on.
        #[derive(Clone)]
        pub struct Ledger {
            pub(crate) group: GroupId,
            pub(crate) caps: Caps,
            /// The format whose rules are in force.
            pub(crate) rules: Format,
            $($(#[$doc])* pub(crate) $name: $kind,)*
            pub(crate) recent: Recent,
            pub(crate) commands_applied: u64,
            pub(crate) serving: ServingRuns,
            pub(crate) stopped: StoppedLines,
            pub(crate) mirror_index: MirrorIndex,
        }

        impl Ledger {
            pub(crate) fn empty(group: GroupId) -> Self {
                Self {
                    group,
                    caps: Caps::new(group),
                    rules: OLDEST_FORMAT,
                    $($name: Default::default(),)*
                    recent: Default::default(),
                    commands_applied: 0,
                    serving: Default::default(),
                    stopped: Default::default(),
                    mirror_index: Default::default(),
                }
            }

            /// Gives each part of its format to `out`, with its tag.
            pub(crate) fn write_parts(&self, out: &mut impl PartWriter) -> std::io::Result<()> {
                out.write_part(1, &self.group)?;
                out.write_part(6, &self.caps)?;
                let leaves = self.runs.iter().flat_map(|(_, run)| run.leaves.iter().flatten());
                out.write_part(parts::RESERVES, &self.caps.reserves(leaves.copied()))?;
                let last = *parts::added_by(self.format()).end();
                $(if $tag <= last {
                    out.write_part($tag, &self.$name)?;
                })*
                Ok(())
            }

            /// Where each part is read to, but for the reserves.
            #[deny(unreachable_patterns)]
            pub(crate) fn parts(&mut self) -> std::collections::BTreeMap<Tag, &mut dyn Part> {
                // Two parts with one tag do not compile.
                let _ = |tag| matches!(tag, 1 | 6 | parts::RESERVES $(| $tag)*);
                let (group, caps): (&mut dyn Part, _) = (&mut self.group, &mut self.caps);
                [(1, group), (6, caps), $(($tag, &mut self.$name)),*].into()
            }

            /// Empties the parts that have these tags.
            pub(crate) fn clear_parts(&mut self, tags: std::ops::RangeInclusive<Tag>) {
                $(if tags.contains(&$tag) {
                    self.$name = Default::default();
                })*
            }
        }
    };
}
pub(crate) use ledger_of_parts;
