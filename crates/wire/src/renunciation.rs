//! Signing a peer's renunciation, so that a holder can carry it to the grantors.

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use countdown_model::refill::{Batch, Renunciation};
use countdown_model::{GroupId, Refusal, limits};

use crate::{Identity, decode};

/// Sets these signatures apart from all others that a device's key makes.
const PURPOSE: &[u8] = b"countdown renunciation\0";

impl Identity {
    /// Signs `batch` for `group`, unless it is too large for a holder to carry.
    pub fn sign_renunciation(&self, group: GroupId, batch: &Batch) -> Option<Renunciation> {
        let batch = postcard::to_stdvec(batch).expect("a batch is plain data");
        (batch.len() <= limits::RENUNCIATION_BYTES).then(|| Renunciation {
            peer: self.device(),
            signature: self.sign(&signed_bytes(group, &batch)),
            batch,
        })
    }
}

/// The batch in `signed`, if the peer named there has signed it for `group` and it renounces.
pub fn verify_renunciation(group: GroupId, signed: &Renunciation) -> Result<Batch, Refusal> {
    let Renunciation { peer, batch, signature } = signed;
    if batch.len() > limits::RENUNCIATION_BYTES {
        return Err(Refusal::over_limit("bytes in a renunciation", limits::RENUNCIATION_BYTES));
    }
    UnparsedPublicKey::new(&ED25519, peer.0)
        .verify(&signed_bytes(group, batch), signature)
        .map_err(|_| Refusal::Denied("the peer has not signed this renunciation".into()))?;
    match decode::<Batch>(batch) {
        Ok((batch, [])) if batch.renounces && batch.reports.len() <= limits::BATCH_LINES => {
            Ok(batch)
        }
        _ => Err(Refusal::BadInput("a renunciation is malformed".into())),
    }
}

fn signed_bytes(group: GroupId, batch: &[u8]) -> Vec<u8> {
    [PURPOSE, &group.0, batch].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: GroupId = GroupId([1; 16]);

    fn batch() -> Batch {
        Batch { run: 3, sequence: 9, renounces: true, ..Batch::default() }
    }

    #[test]
    fn only_what_the_peer_signed_for_this_group_is_accepted() {
        let signed = Identity::from_seed([1; 32]).sign_renunciation(GROUP, &batch()).unwrap();
        assert_eq!(verify_renunciation(GROUP, &signed), Ok(batch()));
        assert!(verify_renunciation(GroupId([2; 16]), &signed).is_err());
        let peer = Identity::from_seed([2; 32]).device();
        assert!(verify_renunciation(GROUP, &Renunciation { peer, ..signed.clone() }).is_err());
        for at in 0..signed.batch.len() {
            let mut changed = signed.clone();
            changed.batch[at] ^= 1;
            assert!(verify_renunciation(GROUP, &changed).is_err());
        }
    }

    #[test]
    fn an_ordinary_batch_cannot_be_carried() {
        let ordinary = Batch { renounces: false, ..batch() };
        let signed = Identity::from_seed([1; 32]).sign_renunciation(GROUP, &ordinary).unwrap();
        assert!(matches!(verify_renunciation(GROUP, &signed), Err(Refusal::BadInput(_))));
    }
}
