//! `fill-history HOME CAP VERSIONS` gives the share `show` that many more versions, each of one changed
//! file, as deliveries under `CAP`. To be quick, it writes only their manifests. See
//! `scripts/bench/history.py`, which makes the share.

use std::collections::HashMap;
use std::error::Error;
use std::iter::successors;
use std::sync::mpsc::{SyncSender, sync_channel};

use countdown_client::{Announcement, Client};
use countdown_content::store::{Below, Folder, FolderWriter, Held, StoredVersion, Target};
use countdown_content::{FileEntry, Library};
use countdown_model::command::{RequestName, Version};
use countdown_model::history::Touched;
use countdown_model::query::ShareView;
use countdown_model::writing::Delivery;
use countdown_model::{Hash, Name, SharePath};
use countdown_wire::Home;

type Failure = Box<dyn Error + Send + Sync>;

/// Each new pack is synced, so versions share packs and get their records last.
const VERSIONS_IN_PACK: usize = 20;

/// A few of the 1,000 shots are far busier than the rest, and the last never changes.
fn path_of(version: u64) -> SharePath {
    let random = version.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let shot = ((random >> 40) as f64 / f64::from(1 << 24)).powi(3) * 999.0;
    let (task, frame) = ((random >> 20) % 10, 1001 + (random >> 8) % 100);
    format!("shots/sh{:03}/task{task}/f.{frame}.exr", shot as u32).parse().expect("it is plain")
}

fn lineage(path: &SharePath) -> Vec<SharePath> {
    successors(Some(path.clone()), SharePath::parent).filter(|it| !it.is_root()).collect()
}

fn make(
    library: &Library,
    share: &ShareView,
    count: u64,
    made: SyncSender<(Version, SharePath)>,
) -> Result<(), Failure> {
    let (dir, mut tops) = (library.layout().share_dir(&share.name), Vec::new());
    let mut base = StoredVersion::open(dir.clone(), share.newest.root).expect("it was shared");
    for numbers in Vec::from_iter(share.number + 1..=share.number + count).chunks(VERSIONS_IN_PACK)
    {
        let (mut writer, mut open) = (FolderWriter::new(&dir)?, HashMap::new());
        for &number in numbers {
            let path = path_of(number);
            let mut row = (Target::File(FileEntry::of(&number.to_le_bytes())), Held::Nothing);
            for child in lineage(&path) {
                let parent = child.parent().unwrap_or_default();
                let stored = base.folder(&parent).ok().flatten().expect("the show has it");
                let copy = || (stored.folder.rows.clone(), stored.held.clone());
                let (rows, held) = open.entry(parent.clone()).or_insert_with(copy);
                let at = stored.folder.position(child.name()).expect("the show has it");
                (rows[at].target, held[at]) = row;
                let folder = Folder::keyed(library.key(), &parent, None, rows.clone());
                let (top, address) = (folder.reference(), writer.add(&folder, held, Some(stored))?);
                tops.extend(parent.is_root().then(|| (Hash(top.value()), address)));
                row = (Target::Folder(top.into()), Held::Folder(Below::new(address)));
            }
            let (root, address) = tops[tops.len() - 1];
            let totals = address.stored().1;
            made.send((Version { root, files: totals.files, bytes: totals.bytes }, path))?;
        }
        writer.commit()?;
        let (root, address) = tops[tops.len() - 1];
        base = StoredVersion::unnamed(dir.clone(), root, address)?;
    }
    for (root, address) in tops {
        StoredVersion::write(&dir, root, address)?;
        library.bind(&share.name, root, share.id)?;
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<(), Failure> {
    let [_, home, cap, count] = Vec::from_iter(std::env::args()).try_into().expect("usage");
    let (client, name, cap) = (Client::open(&home)?, "show".parse::<Name>()?, cap.parse()?);
    let (share, mut basis) =
        tokio::try_join!(client.share(name.clone()), client.basis(name.clone()))?;
    let (library, count) = (Library::open(Home::new(home).library_dir())?, count.parse()?);
    let (made, versions) = sync_channel(1 << 17);
    let maker = std::thread::spawn(move || make(&library, &share, count, made));
    for (version, within) in versions {
        let announcement = Announcement {
            share: name.clone(),
            basis: basis.clone(),
            version,
            excludes: basis.excludes.clone().unwrap_or_default(),
            has_only_part: false,
            replaced: Vec::new(),
            touched: Touched::new(&lineage(&within), usize::MAX),
            reverts_to: None,
        };
        let message = format!("a new take of {within}");
        let delivery =
            Delivery { cap, within, marks: Vec::new(), message, name: None, has_repeats: false };
        let request = RequestName::from_random(client.group().network().random());
        client.commit(request, announcement, vec![delivery]).await?;
        basis.newest = Some(version.root);
    }
    maker.join().expect("it does not panic")
}
