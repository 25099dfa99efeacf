//! Which devices may make which requests. No I/O.

use countdown_ledger::{Ledger, Standing};
use countdown_model::{DeviceId, Refusal};

/// The least standing that a request needs.
#[derive(Clone, Copy)]
pub enum Required {
    /// A stranger must have this invitation.
    Invited([u8; 32]),
    /// A removed device may still settle its lines.
    Known,
    Member,
    Admin,
}

/// Whether `ledger` gives a device the standing that it needs.
pub fn judge(ledger: &Ledger, by: DeviceId, need: Required) -> Result<(), Refusal> {
    let why = match (ledger.standing(by), need) {
        (_, Required::Invited(secret)) => return ledger.may_join(by, &secret),
        (Standing::Stranger, _) => {
            "the group does not know this device; ask for an invitation and run `countdown join`"
        }
        (Standing::Removed, Required::Member | Required::Admin) => return Err(Refusal::Removed),
        (Standing::Member, Required::Admin) => {
            "only an administrator may change or back up the grantors"
        }
        _ => return Ok(()),
    };
    Err(Refusal::Denied(why.into()))
}
