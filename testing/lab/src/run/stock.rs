//! Puts the plan's files where its serving peers will look for them.
//!
//! A part writes each file once, and all its peers serve that copy. Only a peer whose files are to
//! be damaged has its own. Peers inside the lab also share one library.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use countdown_check::Plan;
use countdown_check::plan::{DeviceIndex, ShotIndex};
use countdown_check::record::FaultKind;
use countdown_content::{FileEntry, Library, Manifest, OBJECTS, Partial, Source, object_path};
use countdown_model::Scope;
use countdown_wire::Home;
use rayon::prelude::*;

use super::caps::SHARE;
use super::layout::{self, Duty};
use super::part::Part;
use super::shelf;

/// The share's versions, in order. Each part that needs them hashes every file, and gets the same roots.
pub fn manifests(part: &Part) -> Result<&[Manifest]> {
    if let Some(manifests) = part.manifests.get() {
        return Ok(manifests);
    }
    let (plan, mut manifests, mut rows) = (&part.plan, Vec::new(), BTreeMap::new());
    for version in 1..=plan.versions() {
        let new = Vec::from_iter(shelf::new_in(plan, version));
        for ((file, _), hash) in new.iter().zip(shelf::hashes(plan, &new, part.shelf.as_deref())?) {
            let file = &plan.files[*file as usize];
            rows.insert(file.path.clone(), FileEntry::new(file.size, hash));
        }
        manifests.push(Manifest::build(&part.cast.secret("share", SHARE), rows.clone(), [])?);
    }
    Ok(part.manifests.get_or_init(|| manifests))
}

/// Writes the files, homes and libraries of a part's peers, unless they are there already.
pub fn lay_in(part: &Part) -> Result<()> {
    let peers: Vec<(usize, DeviceIndex)> = part
        .daemons
        .keys()
        .filter_map(|&node| Some((node, part.layout.device_at(node)?)))
        .filter(|(node, _)| part.layout.places[*node].duty != Duty::Relay)
        .collect();
    if peers.is_empty() {
        return Ok(());
    }
    manifests(part)?;
    let shots = |device: DeviceIndex| part.plan.devices[device as usize].shots.iter().copied();
    let all: BTreeSet<ShotIndex> = peers.iter().flat_map(|(_, device)| shots(*device)).collect();
    // A new link to a file would look like a change to another part's peers.
    let own = |shelf: &PathBuf| shelf.join(format!("{}.{}", part.id.host, part.id.number));
    let shelf = part.shelf.as_ref().map(own);
    write_shots(&part.plan, &common_folder(part), all.into_iter(), shelf.as_deref())?;
    let damaged = layout::faults(&part.plan).filter(|it| matches!(it.0, FaultKind::Corrupt { .. }));
    let damaged: BTreeSet<usize> = damaged.map(|(_, node)| part.layout.number(node)).collect();
    let is_inline = |node: usize| part.layout.places[node].duty == Duty::Inline;
    let (sharing, apart): (Vec<_>, Vec<_>) =
        peers.into_iter().partition(|(node, _)| is_inline(*node) && !damaged.contains(node));

    apart.into_par_iter().try_for_each(|(node, device)| {
        if damaged.contains(&node) {
            write_shots(&part.plan, &own_folder(part, device), shots(device), None)?;
        }
        let home = part.cast.furnish(&part.layout.places[node].name, Some(&part.roster))?;
        let library = fill_library(part, device, &home)?;
        if is_inline(node) {
            part.daemons[&node].serve_from(Arc::new(library));
        }
        anyhow::Ok(())
    })?;
    if !sharing.is_empty() {
        let library = Library::open(part.cast.folder(&format!("library-{}", part.id.number)))?;
        let held: BTreeSet<ShotIndex> = sharing.iter().flat_map(|it| shots(it.1)).collect();
        for some in Vec::from_iter(held).chunks(countdown_model::limits::SCOPE_ITEMS) {
            adopt(part, &library, &part.plan.scope(some)?, &common_folder(part))?;
        }
        let library: Arc<dyn Source> = Arc::new(library);
        for (node, device) in sharing {
            let held = part.plan.scope(&part.plan.devices[device as usize].shots)?;
            part.daemons[&node].serve_from(Arc::new(Partial::new(library.clone(), held)));
        }
    }
    Ok(())
}

/// Has a peer's own library adopt its files.
pub fn fill_library(part: &Part, device: DeviceIndex, home: &Home) -> Result<Library> {
    let plan = &part.plan.devices[device as usize];
    let library = Library::open(home.library_dir())?;
    let own = Some(own_folder(part, device)).filter(|folder| folder.exists());
    let folder = own.unwrap_or_else(|| common_folder(part));
    adopt(part, &library, &part.plan.scope(&plan.shots)?, &folder)?;
    Ok(library)
}

/// Damages the bits that the plan says, or puts them right, in the device's own folder and in its
/// store. Like rot, it leaves the files' modification times alone.
pub fn set_damage(part: &Part, device: DeviceIndex, percent: f64, is_damaged: bool) -> Result<()> {
    let (plan, place) = (&part.plan, part.layout.device(device));
    let home = part.cast.home(&part.daemons[&place].home_name(&part.layout.places[place].name));
    let objects = Library::store_in(home.path(), &SHARE.parse()?).join(OBJECTS);
    let shots = plan.devices[device as usize].shots.iter();
    let files = shots.flat_map(|shot| plan.shots[*shot as usize].files.clone());
    let files = Vec::from_iter(files.map(|file| (file, 1)));
    for (&(index, version), hash) in files.iter().zip(shelf::hashes(plan, &files, None)?) {
        let own = own_folder(part, device).join(plan.files[index as usize].path.as_str());
        for path in [own, objects.join(object_path(hash).as_str())] {
            let file = match File::options().write(true).open(path) {
                // A peer inside the lab has no store, and a mirror deletes what it finds damaged.
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                opened => opened?,
            };
            let modified = file.metadata()?.modified()?;
            for (offset, mask) in plan.damage(device, index, percent) {
                let mut byte = [0];
                plan.fill(index, version, offset, &mut byte);
                file.write_all_at(&[if is_damaged { byte[0] ^ mask } else { byte[0] }], offset)?;
            }
            file.set_modified(modified)?;
        }
    }
    Ok(())
}

/// Holds a good copy of every file that any peer of the part serves.
pub fn common_folder(part: &Part) -> PathBuf {
    part.cast.folder(&format!("files/part.{}", part.id.number))
}

fn own_folder(part: &Part, device: DeviceIndex) -> PathBuf {
    part.cast.folder(&format!("files/{}", part.plan.devices[device as usize].name))
}

fn adopt(part: &Part, library: &Library, scope: &Scope, folder: &Path) -> Result<()> {
    let share = *part.share.get().expect("the share is published first");
    for (version, manifest) in (1..).zip(manifests(part)?) {
        let folder = in_version(folder, version);
        let adopted = library.adopt(&SHARE.parse()?, share, manifest, scope, &folder, |_| {})?;
        ensure!(adopted.files > 0, "a library adopted nothing from {}", folder.display());
    }
    Ok(())
}

/// A later version's folder has only the files that have changed.
fn in_version(folder: &Path, version: u64) -> PathBuf {
    if version == 1 { folder.into() } else { folder.with_added_extension(format!("v{version}")) }
}

fn write_shots(
    plan: &Plan,
    folder: &Path,
    shots: impl Iterator<Item = ShotIndex>,
    shelf: Option<&Path>,
) -> Result<()> {
    let mut files = Vec::new();
    for shot in shots.map(|shot| &plan.shots[shot as usize]) {
        for version in 1..=plan.versions() {
            fs::create_dir_all(in_version(folder, version).join(shot.path.as_str()))?;
            let new = shot.files.clone().filter(|file| version == 1 || plan.changes(*file));
            files.extend(new.map(|file| (file, version)));
        }
    }
    files.into_par_iter().try_for_each(|(index, version)| {
        let path = in_version(folder, version).join(plan.files[index as usize].path.as_str());
        if path.exists() { Ok(()) } else { shelf::place(plan, (index, version), &path, shelf) }
    })
}
