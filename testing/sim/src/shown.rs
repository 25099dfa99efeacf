//! What each holder has paid to see. A listing that spends no unit must show it nothing else.

use std::collections::BTreeSet;

use countdown_content::{Kind, Listing, read_own_page};
use countdown_model::read::Operation;
use countdown_model::{Scope, SharePath};

/// By the holder's host: a path, and either what a page said of it, or an empty text for its mere existence.
#[derive(Default)]
pub struct Shown(BTreeSet<(usize, SharePath, String)>);

impl Shown {
    /// A peer has answered `operation` with `body`. Returns whether that is free.
    pub fn on_reply(
        &mut self,
        holder: usize,
        operation: &Operation,
        body: &[u8],
    ) -> Result<bool, String> {
        // A grantor's count of missing names shows nothing that exists.
        if matches!(operation, Operation::Missing { .. }) {
            return Ok(true);
        }
        let mut facts = Vec::from_iter(operation.path().map(|path| (path.clone(), String::new())));
        // No simulated capability has a narrower scope.
        if let Operation::List { path, cursor, .. } = operation
            && let Some(page) = read_own_page(&Scope::everything(), path, *cursor, body)
            && let Listing::Page { entries, .. } = page.listing
        {
            for entry in entries {
                let path = path.join(&entry.name).map_err(|refusal| refusal.to_string())?;
                if let Kind::File(file) = entry.kind {
                    facts.push((path.clone(), format!("{file:?}")));
                }
                facts.push((path, String::new()));
            }
        }
        let is_free = matches!(operation, Operation::List { same_as: Some(_), .. });
        for (path, fact) in facts {
            let is_news = self.0.insert((holder, path.clone(), fact));
            if is_free && is_news {
                return Err(format!("host-{holder} was shown `{path}` for no unit"));
            }
        }
        Ok(is_free)
    }
}

#[test]
fn a_free_listing_of_what_its_holder_never_paid_for_is_noticed() {
    let (mut shown, path) = (Shown::default(), SharePath::canonical("plate").unwrap());
    let list = |same_as| Operation::List { path: path.clone(), cursor: 0, same_as };
    let free = list(Some(Default::default()));
    assert_eq!(shown.on_reply(1, &list(None), &[]), Ok(false));
    assert_eq!(shown.on_reply(1, &free, &[]), Ok(true));
    assert!(shown.on_reply(2, &free, &[]).is_err());
}
