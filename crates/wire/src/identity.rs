//! A device's key pair.

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use countdown_model::DeviceId;
use serde::{Deserialize, Serialize};

/// A device's word, which others can pass on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(Vec<u8>);

/// A device's secret Ed25519 key. It has no `Debug`, so that it stays out of logs.
#[derive(Clone)]
pub struct Identity {
    seed: [u8; 32],
    device: DeviceId,
}

impl Identity {
    /// A new random key.
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    /// The key that `seed` determines.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let public = key_pair(&seed).public_key().as_ref().try_into();
        Self { seed, device: DeviceId(public.expect("an Ed25519 key has 32 bytes")) }
    }

    /// The public half.
    pub fn device(&self) -> DeviceId {
        self.device
    }

    /// `statement` must begin with words that say what kind it is, so that it can pass for no other.
    pub fn sign(&self, statement: &[u8]) -> Signature {
        Signature(key_pair(&self.seed).sign(statement).as_ref().to_vec())
    }

    pub(crate) fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    pub(crate) fn pkcs8(&self) -> Vec<u8> {
        key_pair(&self.seed).to_pkcs8v1().expect("an Ed25519 key encodes").as_ref().to_vec()
    }
}

impl Signature {
    /// Whether `signer` made it, for exactly this `statement`.
    pub fn is_by(&self, signer: DeviceId, statement: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, signer.0).verify(statement, &self.0).is_ok()
    }
}

fn key_pair(seed: &[u8; 32]) -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed")
}
