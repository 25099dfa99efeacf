//! Which devices may make which requests. No I/O.

use countdown_ledger::Admission;
use countdown_model::Refusal;

/// The least admission that a request needs.
#[derive(Clone, Copy)]
pub enum Required {
    /// A removed device may still settle its lines.
    Known,
    Member,
    Admin,
}

/// Whether a device has the admission that it needs.
pub fn judge(admission: Admission, need: Required) -> Result<(), Refusal> {
    let why = match (admission, need) {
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
