//! What a scope covers. Only the folders that it shows are read.

use countdown_model::{Frames, Scope};

use crate::fault::Fault;
use crate::listing;
use crate::row::Target;
use crate::tree::Node;

/// The size of a scope.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Measure {
    pub files: u64,
    /// The top folder and those on the way to the scope included.
    pub folders: u64,
    pub bytes: u64,
    /// The units that reading each file costs.
    pub blocks: u64,
    /// The units that one pass costs: listing each folder and reading each file.
    pub reads: u64,
}

/// The first item of `scope` that matches nothing, as a person would type it.
pub(crate) fn first_unmatched<'a>(
    top: impl Node<'a>,
    scope: &Scope,
) -> Result<Option<String>, Fault> {
    for path in scope.paths() {
        if top.get(path)?.is_none() {
            return Ok(Some(path.to_string()));
        }
    }
    for ranges in scope.sequences() {
        if !has_any(top, &ranges)? {
            return Ok(Some(ranges[0].to_string()));
        }
    }
    Ok(None)
}

pub(crate) fn measure<'a>(top: impl Node<'a>, scope: &Scope) -> Result<Measure, Fault> {
    let mut measure = Measure::default();
    for visit in top.walk(scope) {
        let visit = visit?;
        measure.folders += 1;
        measure.reads += listing::count_pages(top, scope, &visit.path)?;
        for (_, row) in visit.shown {
            if let Target::File(entry) = row.target {
                measure.files += 1;
                measure.bytes += entry.size;
                measure.blocks += entry.reads();
                measure.reads += entry.reads();
            }
        }
    }
    Ok(measure)
}

/// Whether one of the `ranges` of a sequence matches a name.
pub fn has_any<'a>(top: impl Node<'a>, ranges: &[&Frames]) -> Result<bool, Fault> {
    let rows = top.folder_at(&ranges[0].folder)?.map_or(&[][..], |node| &node.folder().rows);
    Ok(rows.iter().any(|row| ranges.iter().any(|range| range.number_of(&row.name).is_some())))
}
