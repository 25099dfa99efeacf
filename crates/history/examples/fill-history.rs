//! `fill-history HOME FOLDER CAP VERSIONS` gives the share `show` that many versions, each of one changed
//! file, as deliveries under `CAP`. It skips the receiver's folder work, to be quick. See
//! `scripts/bench/history.py`, which makes the folder.

use std::error::Error;
use std::sync::mpsc::sync_channel;

use countdown_client::{Announcement, Client};
use countdown_content::Library;
use countdown_model::command::RequestName;
use countdown_model::writing::Delivery;
use countdown_model::{Name, Scope, SharePath};
use countdown_publishing::{ShareOptions, Sharing};
use countdown_wire::Home;

type Failure = Box<dyn Error + Send + Sync>;

/// A few of the 1,000 shots are far busier than the rest, and the last never changes.
fn path_of(version: u64) -> SharePath {
    let random = version.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let shot = ((random >> 40) as f64 / f64::from(1 << 24)).powi(3) * 999.0;
    let (task, frame) = ((random >> 20) % 10, 1001 + (random >> 8) % 100);
    format!("shots/sh{:03}/task{task}/f.{frame}.exr", shot as u32).parse().expect("it is plain")
}

#[tokio::main]
async fn main() -> Result<(), Failure> {
    let [_, home, folder, cap, count] = Vec::from_iter(std::env::args()).try_into().expect("usage");
    let (client, name, cap) = (Client::open(&home)?, "show".parse::<Name>()?, cap.parse()?);
    let (share, mut basis) =
        tokio::try_join!(client.share(name.clone()), client.basis(name.clone()))?;
    let (library, count) = (Library::open(Home::new(home).library_dir())?, count.parse::<u64>()?);
    let (made, versions) = sync_channel(64);
    let maker = std::thread::spawn(move || -> Result<(), Failure> {
        let mut newest = share.newest;
        for number in share.number + 1..=share.number + count {
            let path = path_of(number);
            std::fs::write(format!("{folder}/{}", path.as_str()), number.to_string())?;
            let only = Some(Scope::new(vec![path.clone()], Vec::new())?);
            let settle = Some(Default::default());
            let options = ShareOptions { newest: Some(newest), only, settle, ..Default::default() };
            let version =
                Sharing::new(&library).share_with(&share.name, &folder, &options, drop)?.version;
            library.bind(&share.name, version.root, share.id)?;
            let [before, after] = [newest, version].map(|it| library.catalog(share.id, it.root));
            made.send((version, after?.touched_since(&before?)?, path))?;
            newest = version;
        }
        Ok(())
    });
    for (version, touched, within) in versions {
        let announcement = Announcement {
            share: name.clone(),
            basis: basis.clone(),
            version,
            excludes: basis.excludes.clone().unwrap_or_default(),
            has_only_part: false,
            replaced: Vec::new(),
            touched,
            reverts_to: None,
        };
        let message = format!("a new take of {within}");
        let delivery = Delivery { cap, within, marks: Vec::new(), message, name: None };
        let request = RequestName::from_random(client.group().network().random());
        client.commit(request, announcement, vec![delivery]).await?;
        basis.newest = Some(version.root);
    }
    maker.join().expect("it does not panic")
}
