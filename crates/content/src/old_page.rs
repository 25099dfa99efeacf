//! Pages of listings that a release before 0.3 has cached. Their holder paid for them.

use countdown_model::Hash;

use crate::FileEntry;
use crate::codec::{Reader, Truncated, write_text};
use crate::folder_ref::{FolderRef, Salt};
use crate::listing::{BRANCH, HIDDEN, ROW};
use crate::row::{FOLDER, Target};

/// Rewrites such a page as it is sent today, to be verified like any other. `is_whole` is whether
/// the capability covers the path that was listed.
pub fn upgrade_page(page: &[u8], is_whole: bool) -> Option<Vec<u8>> {
    let mut out = Vec::new();
    upgrade(Reader(page), is_whole, &mut out).ok().map(|()| out)
}

fn upgrade(mut page: Reader, is_whole: bool, out: &mut Vec<u8>) -> Result<(), Truncated> {
    let file = |page: &mut Reader| {
        Ok::<_, Truncated>(Target::File(FileEntry::new(page.u64()?, Hash(page.array()?))))
    };
    let mut subtrees = 0usize;
    if page.u8()? == FOLDER {
        // No time, and then the key or summary with a count or cursor.
        out.extend([FOLDER, 0]);
        out.extend(page.take(32 + 4)?);
        subtrees = 1;
    } else {
        file(&mut page)?.write(out);
    }
    while let Some(others) = subtrees.checked_sub(1) {
        subtrees = others;
        match page.u8()? {
            HIDDEN => out.extend([&[HIDDEN], page.take(32)?].concat()),
            BRANCH => {
                out.push(BRANCH);
                subtrees += 2;
            }
            tag => {
                let target = match tag {
                    FOLDER => Target::Folder(FolderRef::Undated(page.array()?).into()),
                    _ => file(&mut page)?,
                };
                out.push(ROW);
                write_text(page.text()?, out);
                target.write(out);
                out.extend(page.take(if is_whole { 0 } else { size_of::<Salt>() })?);
            }
        }
    }
    // The path's proof had no spellings.
    while !page.0.is_empty() {
        write_text(&[], out);
        let (salt, steps) = (page.take(size_of::<Salt>())?, page.u8()?);
        out.extend([salt, &[steps], page.take(4 + 32 * usize::from(steps))?].concat());
    }
    Ok(())
}
