//! Making [links for a browser](countdown_model::portal), and the calls of the portal that serves them.

use countdown_model::command::Command;
use countdown_model::portal::{Portal, SentFile};
use countdown_model::query::{Answer, CapView, Query};
use countdown_model::{CapId, Hash, Name, Refusal};

use crate::queries::ask;
use crate::{Client, unexpected};

/// 128 bits.
const RANDOM_DIGITS: usize = 32;
const CHECK_DIGITS: usize = 16;

/// The part of a link's URL that gives access: random hex digits, and then check digits.
pub struct LinkSecret(String);

impl LinkSecret {
    fn new(random: &str, check_key: Hash) -> Self {
        let check = blake3::keyed_hash(&check_key.0, random.as_bytes()).to_hex();
        Self(format!("{random}{}", &check[..CHECK_DIGITS]))
    }

    /// `None` unless `text` was made for the portal that has this key.
    pub fn checked(text: &str, check_key: Hash) -> Option<Self> {
        let secret = Self::new(text.get(..RANDOM_DIGITS)?, check_key);
        // These hashes compare in constant time.
        (blake3::hash(text.as_bytes()) == secret.hash().0).then_some(secret)
    }

    /// All that the group knows of it.
    pub fn hash(&self) -> Hash {
        Hash(blake3::hash(self.0.as_bytes()).into())
    }
}

impl Client {
    /// The portal that `device` last ran.
    pub async fn portal(&self, device: Name) -> Result<Portal, Refusal> {
        ask!(self.group(), Query::Portal(device), Portal)
    }

    /// Makes a link of `cap`, which this device has issued to `portal`'s. Returns its URL, which
    /// nothing can tell again. Do both [provisionally](Self::provisionally), so that a failure
    /// leaves no capability behind.
    pub async fn make_link(
        &self,
        portal: &Portal,
        cap: CapId,
        label: String,
    ) -> Result<String, Refusal> {
        let random = format!("{:.RANDOM_DIGITS$}", Hash(self.random_secret()));
        let secret = LinkSecret::new(&random, portal.check_key);
        self.plain(Command::MakeLink { cap, secret_hash: secret.hash(), label }).await?;
        Ok(format!("{}{}/", portal.url, secret.0))
    }

    /// Has new links to this device start with `url`. Safe to repeat.
    pub async fn start_portal(&self, url: &str) -> Result<Portal, Refusal> {
        let portal = Portal { url: url.into(), check_key: Hash(self.random_secret()) };
        self.plain(Command::StartPortal(portal)).await?;
        self.portal(self.myself().await?.name).await
    }

    /// The capability of the link whose secret has this hash.
    pub async fn link(&self, secret_hash: Hash) -> Result<CapView, Refusal> {
        ask!(self.group(), Query::Link(secret_hash), Capability).map(|view| *view)
    }

    /// Adds this portal's deliveries to the audit trail. Safe to repeat.
    pub async fn record_sent(&self, files: Vec<SentFile>) -> Result<(), Refusal> {
        self.plain(Command::RecordSent(files)).await
    }

    /// Like [`Self::record_sent`], for files of which some bytes may not have left.
    pub async fn record_unconfirmed(&self, files: Vec<SentFile>) -> Result<(), Refusal> {
        self.plain(Command::RecordUnconfirmed(files)).await
    }
}
