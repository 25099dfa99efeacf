//! The ledger as numbered parts, so that one list declares, stores and reads them all.

use std::ops::RangeInclusive;

/// Names a stored layout together with the rules that replay its log.
pub type Format = u8;
/// The number under which a part is stored.
pub type Tag = u16;

/// The format that this release writes.
pub const FORMAT: Format = 7;
/// The crate `upgrade` converts the one before.
pub const OLDEST_FORMAT: Format = 3;

/// The parts that `format` was the first to store.
pub fn added_by(format: Format) -> RangeInclusive<Tag> {
    match format {
        ..=3 => 1..=13,
        4 => 14..=25,
        5 => 26..=33,
        6 => 34..=45,
        _ => 46..=Tag::MAX,
    }
}

/// Declares `Ledger` from its parts that start empty. Parts 1 and 6 need the group's id instead, and
/// part 59 has what format 7 added to the records of part 6.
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
                    serving: Default::default(),
                    stopped: Default::default(),
                    mirror_index: Default::default(),
                }
            }

            /// Writes each part after its tag.
            pub(crate) fn write_parts(&self, mut out: impl std::io::Write) -> postcard::Result<()> {
                postcard::to_io(&(1 as Tag, &self.group, 6 as Tag, &self.caps), &mut out)?;
                let leaves = self.runs.iter().flat_map(|(_, run)| run.leaves.iter().flatten());
                postcard::to_io(&(59 as Tag, self.caps.reserves(leaves.copied())), &mut out)?;
                $(postcard::to_io(&($tag as Tag, &self.$name), &mut out)?;)*
                Ok(())
            }

            /// Reads a part from the front of `bytes`. Returns false if there is none with this tag.
            #[deny(unreachable_patterns)]
            pub(crate) fn read_part(&mut self, tag: Tag, bytes: &mut &[u8]) -> postcard::Result<bool> {
                match tag {
                    1 => (self.group, *bytes) = postcard::take_from_bytes(bytes)?,
                    6 => (self.caps, *bytes) = postcard::take_from_bytes(bytes)?,
                    59 => {
                        let reserves;
                        (reserves, *bytes) = postcard::take_from_bytes(bytes)?;
                        self.caps.restore_reserves(reserves).ok_or(postcard::Error::SerdeDeCustom)?;
                    }
                    $($tag => (self.$name, *bytes) = postcard::take_from_bytes(bytes)?,)*
                    _ => return Ok(false),
                }
                Ok(true)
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
