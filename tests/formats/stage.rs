//! What the program that writes a fixture shares with the test that opens it.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::{fs, io};

use anyhow::Result;
use async_trait::async_trait;
use countdown_client::Client;
use countdown_content::Library;
use countdown_grantor::{Grantor, GrantorConfig};
use countdown_model::command::RunLocation;
use countdown_model::group::Endpoint;
use countdown_model::query::{AuditAction, Units};
use countdown_model::{DeviceId, Hash, Name};
use countdown_peer::{Peer, PeerConfig};
use countdown_storage::FileDisk;
use countdown_wire::{Connection, Home, Listener, Network, Tls};
use tempfile::{NamedTempFile, TempDir};

/// A library names the folder that it shares, so this one has the same place on every machine.
const REEL: &str = "/tmp/countdown-stored-reel";

/// Two blocks of a download, a file with a tree, one with none, and an empty one.
pub const FILES: [(&str, usize); 4] =
    [("long.mov", (1 << 20) + 5_000), ("sh010/a.exr", 40_000), ("sh010/é.txt", 9), ("empty", 0)];

/// The homes under one folder, on a network where each device is found wherever it listens now.
pub struct Stage {
    folder: PathBuf,
    addresses: Arc<Mutex<BTreeMap<DeviceId, String>>>,
    runtime: TempDir,
}

struct ByKey {
    tls: Tls,
    addresses: Arc<Mutex<BTreeMap<DeviceId, String>>>,
}

pub fn name(text: &str) -> Name {
    text.parse().expect("a valid name")
}

/// No two blocks of a file are alike, and yet it compresses well.
pub fn contents(size: usize) -> Vec<u8> {
    (0..size).map(|offset| (offset / 4096 % 251) as u8).collect()
}

/// Writes [`FILES`] unless they are there, for any user to read, and returns their folder.
pub fn reel() -> Result<&'static Path> {
    for (path, size) in FILES {
        let (path, bytes) = (Path::new(REEL).join(path), contents(size));
        if fs::read(&path).is_ok_and(|found| found == bytes) {
            continue;
        }
        fs::create_dir_all(path.with_file_name(""))?;
        let draft = NamedTempFile::new_in(REEL)?;
        fs::write(&draft, bytes)?;
        fs::set_permissions(&draft, fs::Permissions::from_mode(0o644))?;
        draft.persist(path)?;
    }
    Ok(Path::new(REEL))
}

impl Stage {
    pub fn new(folder: &Path) -> Result<Self> {
        Ok(Self { folder: folder.into(), addresses: Arc::default(), runtime: TempDir::new()? })
    }

    pub fn home(&self, device: &str) -> Home {
        Home::new(self.folder.join(device))
    }

    pub fn network(&self, device: &str) -> Result<Arc<dyn Network>> {
        self.network_of(&self.home(device))
    }

    pub fn network_of(&self, home: &Home) -> Result<Arc<dyn Network>> {
        let tls = Tls::new(&home.identity()?);
        Ok(Arc::new(ByKey { tls, addresses: self.addresses.clone() }))
    }

    pub fn client(&self, device: &str) -> Result<Client> {
        Ok(Client::open_over(&self.home(device), self.network(device)?)?)
    }

    pub async fn grantor(&self, snapshot_bytes: u64) -> Result<Grantor> {
        self.grantor_named("grantor", snapshot_bytes).await
    }

    pub async fn grantor_named(&self, device: &str, snapshot_bytes: u64) -> Result<Grantor> {
        let (home, witness) = (self.home(device), self.runtime.path().join(device));
        let folder = home.grantor_dir();
        // A fixture has no witness, and nobody can answer for a sole voter.
        let is_alone = home.roster()?.is_some_and(|roster| roster.members.len() == 1);
        let config = GrantorConfig {
            vouch: is_alone,
            witness_gone: is_alone,
            open_disk: Box::new(move || Ok(FileDisk::with_witness(&folder, &witness, b"boot")?)),
            founder: Some(self.home("owner").identity()?.device()),
            snapshot_bytes,
            ..GrantorConfig::for_home(&home, self.network(device)?, "127.0.0.1:0")?
        };
        Ok(Grantor::start(config).await?)
    }

    /// The owner as a serving peer.
    pub async fn peer(&self) -> Result<Peer> {
        let here = Hash([1; 32]);
        let config = PeerConfig {
            group: self.client("owner")?.group().clone(),
            source: Arc::new(Library::open(self.home("owner").library_dir())?),
            listen: "127.0.0.1:0".into(),
            advertise: None,
            location: RunLocation { machine: here, boot: here, lock: here },
        };
        Ok(Peer::start(config).await?)
    }

    /// Every device, share, capability and audit row, as the administrator sees them.
    pub async fn ledger_text(&self) -> Result<String> {
        let (admin, mut text) = (self.client("owner")?, String::new());
        let items = |scope: &countdown_model::Scope| scope.items().collect::<Vec<_>>();
        for d in admin.devices(false).await? {
            let state = (d.admin, d.removed, d.run, d.address, d.holding, d.reads.unwrap_or(0));
            writeln!(text, "device {} {} {state:?}", d.name, d.id)?;
        }
        for s in admin.shares().await? {
            let version = s.newest;
            let size = (version.files, version.bytes);
            writeln!(text, "share {} {} {} {} {size:?}", s.id, s.name, s.creator, version.root)?;
            for (peer, scope) in &s.appointments {
                writeln!(text, "appointment {peer} {:?}", items(scope))?;
            }
        }
        let rows = admin.audit(None, None).await?;
        // A restored group keeps the rows of earlier capabilities, but cannot show them.
        let is_restored = rows.iter().any(|row| row.action == AuditAction::Restored);
        for row in rows {
            let names = [row.by, row.device, row.share].map(|n| n.map(|n| n.to_string()));
            let facts = (row.position, row.at_unix_ms, row.units, row.served);
            let scope = row.scope.as_ref().map(items);
            writeln!(text, "audit {:?} {names:?} {facts:?} {scope:?}", row.action)?;
            use AuditAction::{Delegated, Granted, Renewed};
            let cap = row.cap.filter(|_| !is_restored);
            let (Granted | Delegated | Renewed, Some(cap)) = (row.action, cap) else {
                continue;
            };
            let c = admin.show(cap).await?;
            let Units { granted, free, delegated, outstanding, served, forfeited, returned } =
                c.units;
            let units = [granted, free, delegated, outstanding, served, forfeited, returned];
            let kind = (c.state, c.pooled, c.terms.for_mirror, c.leaves, items(&c.terms.scope));
            let parent = c.parent.map(|parent| parent.to_string());
            writeln!(text, "capability {cap} {parent:?} {} {kind:?} {units:?}", c.terms.root)?;
        }
        Ok(text)
    }
}

#[async_trait]
impl Network for ByKey {
    fn device(&self) -> DeviceId {
        self.tls.device()
    }

    async fn dial(&self, endpoint: &Endpoint) -> io::Result<Connection> {
        let address = self.addresses.lock().unwrap().get(&endpoint.device).cloned();
        let address = address.ok_or(io::ErrorKind::ConnectionRefused)?;
        self.tls.dial(&Endpoint { device: endpoint.device, address }).await
    }

    async fn listen(&self, address: &str) -> io::Result<Listener> {
        let listener = self.tls.listen(address).await?;
        self.addresses.lock().unwrap().insert(self.device(), listener.address().into());
        Ok(listener)
    }
}
