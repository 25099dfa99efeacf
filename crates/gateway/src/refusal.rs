//! The outcomes in HTTP.

use axum::Json;
use axum::http::{HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use countdown_model::{Outcome, Refusal};
use serde_json::json;

const OUTCOME: HeaderName = HeaderName::from_static("countdown-outcome");

/// The outcome is also in a header, for HEAD, and because some outcomes share a status.
pub fn reply(refusal: Refusal) -> Response {
    let outcome = refusal.outcome();
    let status = match outcome {
        Outcome::LocalFault => StatusCode::INTERNAL_SERVER_ERROR,
        Outcome::BadInput => StatusCode::BAD_REQUEST,
        Outcome::NotFound => StatusCode::NOT_FOUND,
        Outcome::Denied | Outcome::Exhausted => StatusCode::FORBIDDEN,
        Outcome::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        Outcome::Replaced if matches!(refusal, Refusal::Mixed(_)) => {
            StatusCode::PRECONDITION_REQUIRED
        }
        Outcome::Corrupt | Outcome::Replaced => StatusCode::BAD_GATEWAY,
    };
    let retry = (outcome == Outcome::Unavailable).then_some([(header::RETRY_AFTER, "1")]);
    let word = json!(outcome);
    let body = json!({"error": refusal.to_string(), "outcome": word, "code": outcome.code()});
    (status, retry, [(OUTCOME, word.as_str().unwrap_or_default())], Json(body)).into_response()
}

#[cfg(test)]
mod tests {
    use countdown_model::SharePath;

    use super::*;

    #[test]
    fn the_outcomes_stay_distinct() {
        for (refusal, status, word) in [
            (Refusal::LocalFault(String::new()), 500, "local_fault"),
            (Refusal::BadInput(String::new()), 400, "bad_input"),
            (Refusal::NoSuchPath(SharePath::root()), 404, "not_found"),
            (Refusal::Revoked, 403, "denied"),
            (Refusal::Exhausted, 403, "exhausted"),
            (Refusal::NotHere, 503, "unavailable"),
            (Refusal::Corrupt(SharePath::root()), 502, "corrupt"),
            (Refusal::Replaced(SharePath::root()), 502, "replaced"),
            (Refusal::Mixed(String::new()), 428, "replaced"),
        ] {
            let response = reply(refusal);
            assert_eq!(response.status(), status);
            assert_eq!(response.headers()[OUTCOME], word);
            assert_eq!(response.headers().contains_key(header::RETRY_AFTER), status == 503);
        }
    }
}
