//! Decodes a device's frames, and refuses those that it cannot.

use countdown_model::group::ToGrantor;
use countdown_model::{Refusal, Release, limits};

/// The id of a call that may not decode. [`ToGrantor::Call`] is variant 0.
pub fn id_of_call(frame: &[u8]) -> Option<u64> {
    postcard::take_from_bytes(frame.strip_prefix(&[0])?).ok().map(|(id, _)| id)
}

pub fn too_new_for_this(release: Release) -> Refusal {
    Refusal::Incompatible(format!(
        "this program is too new for a grantor: it is release {release}, and release {} does not \
         know this request; upgrade the grantors first",
        Release::THIS
    ))
}

pub fn decode_frame(frame: &[u8]) -> Result<ToGrantor, Refusal> {
    match postcard::take_from_bytes(frame) {
        Ok((ToGrantor::Refill(batch), _)) if batch.reports.len() > limits::BATCH_LINES => {
            Err(Refusal::over_limit("lines in a refill batch", limits::BATCH_LINES))
        }
        Ok((ToGrantor::Refill(_), _)) if frame.len() > limits::BATCH_BYTES => {
            Err(Refusal::over_limit("bytes in a refill batch", limits::BATCH_BYTES))
        }
        Ok((message, [])) => Ok(message),
        _ => Err(Refusal::BadInput("a request is malformed".into())),
    }
}
