//! The proof that nothing lies at a path, for a holder whose scope covers the folder where it ends.
//!
//! It has that folder's depth, time and opened summary, the top of its tree, the bucket of its
//! [name index](crate::name_index) for the next name, and the folder's own path proof.

use countdown_model::{Hash, Scope, SharePath};

use crate::codec::Reader;
use crate::fault::Fault;
use crate::folder::FolderKey;
use crate::folder_ref::{FolderRef, read_time, write_time};
use crate::name_index::Named;
use crate::row::Target;
use crate::tree::Node;
use crate::{BadProof, path_proof};

/// What a peer has shown of a path that it calls absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absence {
    Proven,
    /// The path leads into a folder that release 0.7 or an earlier one published, which has no index.
    Unprovable,
}

/// The outermost folder above `path` that `scope` covers with all below it. If that exists, a peer
/// that calls `path` absent owes a proof.
pub fn granted_folder_above(scope: &Scope, path: &SharePath) -> Option<SharePath> {
    let above = std::iter::successors(path.parent(), SharePath::parent);
    above.take_while(|folder| scope.covers_all(folder)).last()
}

/// The proof for a `path` that is absent, unless it ends in a folder that `scope` does not cover.
pub(crate) fn prove<'a>(
    top: impl Node<'a>,
    scope: &Scope,
    path: &SharePath,
) -> Result<Option<Vec<u8>>, Fault> {
    let Some(granted) = granted_folder_above(scope, path) else { return Ok(None) };
    let (mut node, mut trail) = (top, Vec::new());
    for name in path.parts() {
        let folder = node.folder();
        if let Some(row) = folder.position(name).filter(|it| folder.rows[*it].target.is_folder()) {
            trail.push((node, row));
            node = node.below(row)?;
            continue;
        }
        if trail.len() < granted.parts().count() {
            break;
        }
        let (folder, mut proof) = (node.indexed()?, (trail.len() as u32).to_le_bytes().to_vec());
        write_time(folder.modified, &mut proof);
        folder.key.write_with_count(folder.rows.len() as u32, &mut proof);
        proof.extend(folder.top_value());
        folder.write_bucket(name, &mut proof);
        path_proof::write(&trail, &mut proof)?;
        return Ok(Some(proof));
    }
    Ok(None)
}

/// Checks what came with a peer's word that `path` is absent.
pub fn verify_absence(root: Hash, path: &SharePath, proof: &[u8]) -> Result<Absence, BadProof> {
    let mut reader = Reader(proof);
    let proof = &mut reader;
    let depth = proof.u32()? as usize;
    let folder = path.lineage().nth(depth).and_then(|it| it.parse::<SharePath>().ok());
    let (folder, name) =
        folder.zip(path.parts().nth(depth)).ok_or(BadProof("it is about another path"))?;
    let modified = read_time(proof)?;
    let (key, rows) = FolderKey::read_with_count(proof)?;
    let top = proof.array()?;
    let named = key.names.map(|names| key.tags(rows).check(names, name, proof)).transpose()?;
    let target = Target::Folder(FolderRef::new(key.summary(rows), top, modified).into());
    path_proof::check(root, &folder, &target, proof, |_| {})?;
    reader.finish()?;
    match named {
        None => Ok(Absence::Unprovable),
        Some(Named::Nothing) => Ok(Absence::Proven),
        Some(Named::File) if path.parts().nth(depth + 1).is_some() => Ok(Absence::Proven),
        Some(Named::File | Named::FolderOrLink) => Err(BadProof("the folder has that name")),
    }
}
