//! Turns values into fuzz input, and back.

use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("a message encodes")
}

/// Takes one message off the front. Whatever is accepted must survive being sent on.
pub(crate) fn take<T: Serialize + DeserializeOwned + PartialEq>(input: &mut &[u8]) -> Option<T> {
    let (message, rest) = postcard::take_from_bytes::<T>(input).ok()?;
    *input = rest;
    let again = postcard::from_bytes::<T>(&encode(&message));
    assert!(again.is_ok_and(|again| again == message), "a message changes when it is sent on");
    Some(message)
}
