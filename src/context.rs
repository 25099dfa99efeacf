//! The device that a command acts as.

use std::net::IpAddr;
use std::sync::Arc;

use anyhow::{Result, bail};
use countdown_client::{Capability, Client};
use countdown_content::Library;
use countdown_model::Refusal;
use countdown_wire::{Group, Home, Network, Tls};

use crate::input::shown;
use crate::naming::{Naming, OwnGrants};
use crate::output::Output;

/// What the global options chose.
#[derive(Clone)]
pub struct Context {
    pub home: Home,
    pub dial_from: Option<IpAddr>,
    pub out: Output,
    /// The command may end access, so none of its calls waits behind a crowd.
    pub ends_access: bool,
    pub own_grants: OwnGrants,
}

impl Context {
    /// The same options, for another device.
    pub fn at(&self, home: Home) -> Self {
        Self { home, ..self.clone() }
    }

    /// Refuses to go on as root in another user's home. What root stores there only root can read,
    /// so the service that runs as that user would lose its shares, or its group.
    pub fn require_own_home(&self) -> Result<(), Refusal> {
        match self.home.owner() {
            Some(owner) if owner != 0 && rustix::process::geteuid().is_root() => {
                Err(Refusal::BadInput(format!(
                    "`{}` belongs to user {owner}, who could not read what root stores there; run \
                     this command with `sudo -u '#{owner}'`",
                    shown(self.home.path())
                )))
            }
            _ => Ok(()),
        }
    }

    /// The network, under this device's key.
    pub fn network(&self) -> Result<Arc<dyn Network>> {
        Ok(Arc::new(self.tls()?))
    }

    /// The same, for what needs real sockets.
    pub fn tls(&self) -> Result<Tls> {
        let tls = self.home.tls()?;
        Ok(self.dial_from.into_iter().fold(tls, Tls::dialing_from))
    }

    /// A new link to this device's group.
    pub fn group(&self) -> Result<Group> {
        Ok(self.home.group(self.member_network()?)?)
    }

    /// A new client that caches listings in the home.
    pub fn client(&self) -> Result<Client> {
        let client = Client::open_over(&self.home, self.member_network()?)?;
        client.group().set_ends_access(self.ends_access);
        Ok(client)
    }

    /// The shares that this device can serve.
    pub fn library(&self) -> Result<Library> {
        Ok(Library::open(self.home.library_dir())?)
    }

    /// The same device and output, for `countdown-publisher`.
    pub fn publishing(&self) -> countdown_publisher::Context {
        let out = if self.out.json { &Output { json: true } } else { &Output { json: false } };
        countdown_publisher::Context { home: self.home.clone(), out }
    }

    /// What to read under, by an id, its start or a share's name.
    pub async fn capability(&self, text: &str) -> Result<Capability> {
        Ok(self.naming(&self.client()?).reader(text).await?)
    }

    pub fn naming<'a>(&'a self, client: &'a Client) -> Naming<'a> {
        Naming { client, own_grants: &self.own_grants, out: self.out }
    }

    /// Like [`Self::network`], but a mistyped `--home` does not become a new device.
    fn member_network(&self) -> Result<Arc<dyn Network>> {
        if !self.home.path().is_dir() {
            bail!(Refusal::BadInput(format!(
                "there is no device at `{}`; check --home, or run `countdown join` first",
                shown(self.home.path())
            )));
        }
        self.home.joined()?;
        self.network()
    }
}
