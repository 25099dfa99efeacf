//! The proof that something lies at a path under a root.
//!
//! For each name from the last to the first: its spelling if that is not canonical, the row's salt,
//! the number of steps up to its folder's value, one bit a step that is set where the sibling is on
//! the left, and the siblings. The last sibling stands for the folder's summary, which stays closed.

use countdown_model::{Hash, SharePath};

use crate::BadProof;
use crate::codec::{Reader, write_text};
use crate::fault::Fault;
use crate::folder_ref::{branch, dated};
use crate::row::{Target, canonical, folder_leaf};
use crate::shape::Span;
use crate::tree::Node;

pub(crate) fn write<'a>(trail: &[(impl Node<'a>, usize)], out: &mut Vec<u8>) -> Result<(), Fault> {
    for &(node, position) in trail.iter().rev() {
        let folder = node.hashed()?;
        let mut siblings = [Span::top(1); 32];
        // The summary comes first on the way down, and is on the left.
        let (mut steps, mut on_left) = (1, 1u32);
        let mut span = Span::top(folder.rows.len() as u64);
        while let Some((left, right)) = span.children() {
            let goes_right = position as u64 >= right.start;
            (span, siblings[steps]) = if goes_right { (right, left) } else { (left, right) };
            on_left = on_left << 1 | u32::from(goes_right);
            steps += 1;
        }
        write_text(folder.rows[position].spelling().unwrap_or_default().as_bytes(), out);
        out.extend(folder.key.salt(position as u64));
        out.push(steps as u8);
        out.extend(on_left.to_le_bytes());
        for sibling in siblings[1..steps].iter().rev() {
            out.extend(folder.value(*sibling));
        }
        out.extend(dated(folder.summary(), folder.modified));
    }
    Ok(())
}

/// Gives `spelled` each name of `path` as its owner spells it, from the last to the first.
pub(crate) fn check(
    root: Hash,
    path: &SharePath,
    target: &Target,
    proof: &mut Reader,
    spelled: impl FnMut(&str),
) -> Result<(), BadProof> {
    require_root(root_of(path, target, proof, spelled)?, root)
}

pub(crate) fn require_root(found: Option<Hash>, root: Hash) -> Result<(), BadProof> {
    if found != Some(root) {
        return Err(BadProof("its entries do not lead to the capability's root"));
    }
    Ok(())
}

/// The root that a proof leads to.
pub(crate) fn root_of(
    path: &SharePath,
    target: &Target,
    proof: &mut Reader,
    mut spelled: impl FnMut(&str),
) -> Result<Option<Hash>, BadProof> {
    let mut folder = if let Target::Folder(folder) = target { Some(folder.value()) } else { None };
    for name in path.parts().rev() {
        let name = match str::from_utf8(proof.text()?) {
            Ok("") => name,
            Ok(spelling) if canonical(spelling) == name => spelling,
            _ => return Err(BadProof("it proves another name")),
        };
        spelled(name);
        let salt = proof.array()?;
        let mut value = match &folder {
            Some(folder) => folder_leaf(folder, &salt, name),
            None => target.leaf(&salt, name),
        };
        let (steps, mut on_left) = (proof.u8()?, proof.u32()?);
        for _ in 0..steps {
            let sibling = proof.array()?;
            value =
                if on_left & 1 == 1 { branch(&sibling, &value) } else { branch(&value, &sibling) };
            on_left >>= 1;
        }
        if on_left != 0 {
            return Err(BadProof("it has turns left over"));
        }
        folder = Some(value);
    }
    Ok(folder.map(Hash))
}
