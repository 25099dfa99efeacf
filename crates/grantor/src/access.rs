//! Which devices may make which requests. No I/O.

use countdown_ledger::{Admission, Ledger};
use countdown_model::{DeviceId, Refusal};

/// The least admission that a request needs.
#[derive(Clone, Copy)]
pub enum Required {
    /// A stranger must have this invitation.
    Invited([u8; 32]),
    /// A removed device may still settle its lines.
    Known,
    Member,
    Admin,
}

/// Whether `ledger` gives a device the admission that it needs.
pub fn judge(ledger: &Ledger, by: DeviceId, need: Required) -> Result<(), Refusal> {
    let why = match (ledger.admission(by), need) {
        (_, Required::Invited(secret)) => return ledger.may_join(by, &secret),
        (Admission::Stranger, _) => {
            "the group does not know this device; ask for an invitation and run `countdown join`"
        }
        (Admission::Removed, Required::Member | Required::Admin) => return Err(Refusal::Removed),
        (Admission::Member, Required::Admin) => {
            "only an administrator may change or back up the grantors"
        }
        _ => return Ok(()),
    };
    Err(Refusal::Denied(why.into()))
}
