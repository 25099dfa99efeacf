//! Reads a time as a user types it, and checks that the share's dates can place it.

use std::future::ready;

use countdown_client::Client;
use countdown_model::history::{Asker, Cause, Chosen, Found, Search, VersionName};
use countdown_model::query::AuditFilter;
use countdown_model::{Name, Refusal, SharePath};
use futures::TryStreamExt;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp};

use crate::output::time;

/// A date, or the instant that an age ago was. Both ends are in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TypedTime {
    pub first: u64,
    /// A date that ends in whole seconds, as `log` prints it, stands for all of that second.
    pub last: u64,
    /// For an age: the time by this device's clock, from which it was counted back.
    now: Option<u64>,
}

/// The clocks of a device and of the grantors may differ by one part in so many of an age.
const PARTS_OF_AN_AGE: u64 = 20;

impl TypedTime {
    /// Reads an age, or a date that is in UTC unless it has an offset. It ignores no part of `text`.
    pub fn read(text: &str) -> Result<Self, String> {
        Self::read_at(text, Timestamp::now())
    }

    /// The same for a command that deletes. Backup programs have a like option, in which `m` is a month.
    pub fn read_for_deletion(text: &str) -> Result<Self, String> {
        let mut units = text.split(|it: char| !it.is_ascii_alphabetic());
        if !text.starts_with(['P', 'p']) && units.any(|it| it.eq_ignore_ascii_case("m")) {
            return Err("`m` may be months or minutes; write `mo` or `min`".into());
        }
        Self::read(text)
    }

    fn read_at(text: &str, now: Timestamp) -> Result<Self, String> {
        let unix_ms = |it: Timestamp| it.as_millisecond().max(0) as u64;
        if text.contains('[') {
            return Err("give the time zone as an offset, as in 2027-01-08T09:00+09:00".into());
        }
        let in_utc = |_| text.parse::<DateTime>().and_then(|it| TimeZone::UTC.to_timestamp(it));
        if let Ok(date) = text.parse::<Timestamp>().or_else(in_utc) {
            let clock = text.split(['T', 't', ' ']).nth(1).unwrap_or_default();
            let clock = clock.split(['+', '-']).next().unwrap_or_default();
            let is_a_second = clock.matches(':').count() == 2 && !clock.contains(['.', ',']);
            let first = unix_ms(date);
            return Ok(Self {
                first,
                last: if is_a_second { first + 999 } else { first },
                now: None,
            });
        }
        if text.contains(':') {
            return Err("give a time of day with its date, as in 2027-01-08T09:00".into());
        }
        let age = text.parse::<Span>().ok().filter(|_| !text.starts_with('+'));
        let then = age.and_then(|it| now.to_zoned(TimeZone::UTC).checked_sub(it.abs()).ok());
        let first = then.map(|it| unix_ms(it.timestamp()));
        let first =
            first.ok_or("give an age such as 2h or 7d, or a date such as 2027-01-08T09:00")?;
        Ok(Self { first, last: first, now: Some(unix_ms(now)) })
    }

    /// Refuses a time that has yet to come, both by this device's clock and by the dates of the `share`.
    pub async fn require_past(self, client: &Client, share: &Name) -> Result<(), Refusal> {
        let now = now();
        if self.first <= now
            || Some(self.first) <= client.choose(share.clone(), VersionName::Newest).await?.unix_ms
        {
            return Ok(());
        }
        Err(Refusal::BadInput(format!(
            "{} is in the future, as it is now {}; a date is in UTC unless it has an offset, such as +09:00",
            time(self.first),
            time(now)
        )))
    }

    /// False for an age, unless the audit trail of the `share` shows that the grantors' clocks have got as far as this
    /// device's. One that is ahead would make every version look old.
    pub async fn is_borne_out(self, client: &Client, share: &Name) -> Result<bool, Refusal> {
        let Some(now) = self.now else { return Ok(true) };
        let since_unix_ms = now - (now - self.first) / PARTS_OF_AN_AGE;
        let filter =
            AuditFilter { share: Some(share.clone()), since_unix_ms, ..Default::default() };
        client.audit_pages(filter).try_any(|page| ready(!page.is_empty())).await
    }

    /// Refuses unless the dates show that `chosen`, and no other version of the `share`, was the newest at this time.
    pub async fn require_placed(
        self,
        client: &Client,
        share: &Name,
        chosen: Chosen,
    ) -> Result<(), Refusal> {
        let restored = client.share(share.clone()).await?.ancestors.iter().map(|it| it.1).max();
        let asker = Asker { device: client.group().network().device(), cap: None };
        let (mut next, mut following) = (Some(u64::MAX), None);
        while let Some(end) = next {
            let (share, paths) = (share.clone(), vec![SharePath::root()]);
            let numbers = chosen.number.saturating_sub(1)..end;
            let search = Search { share, asker, paths, numbers, limit: u32::MAX };
            let page = client.search_history(search).await?;
            for found in page.rows {
                self.require_in_order(&found, chosen)?;
                if found.number > chosen.number {
                    following = Some(found);
                }
            }
            next = page.next;
        }
        // The group has only the date at which it took such a version up.
        let is_taken_up = |it: &Found| {
            Some(it.number) <= restored && it.cause == Cause::Delivered && it.deliveries.is_empty()
        };
        let is_its_own_date = chosen.unix_ms >= Some(self.first);
        match following.filter(|it| is_taken_up(it) && !is_its_own_date) {
            None => Ok(()),
            Some(Found { number, .. }) => Err(self.unplaced(format!(
                "the restore has lost the dates between versions {} and {number}",
                chosen.number
            ))),
        }
    }

    fn require_in_order(self, other: &Found, chosen: Chosen) -> Result<(), Refusal> {
        let Some(date) = other.published.as_ref().map(|it| it.unix_ms) else { return Ok(()) };
        let (number, own) = (other.number, chosen.number);
        if self.now.is_some_and(|then| date > now() + (then - self.first) / PARTS_OF_AN_AGE) {
            Err(self.unplaced(format!("version {number} is dated later than this device's clock")))
        } else if number > own && date <= self.last {
            Err(self.unplaced(format!(
                "a grantor's clock was wrong, and has dated version {number} before version {}",
                own + 1
            )))
        } else if number < own && self.first < self.last && date >= self.first {
            Err(self.unplaced(format!("versions {number} and {own} both came in that second")))
        } else {
            Ok(())
        }
    }

    fn unplaced(self, why: String) -> Refusal {
        Refusal::BadInput(format!(
            "{} names no one version, as {why}; give a number from `countdown log`",
            time(self.first)
        ))
    }
}

fn now() -> u64 {
    Timestamp::now().as_millisecond().max(0) as u64
}

/// See [`TypedTime::read`].
pub fn unix_ms(text: &str) -> Result<u64, String> {
    TypedTime::read(text).map(|it| it.first)
}

#[cfg(test)]
mod tests {
    use countdown_model::history::{Previous, Publication};

    use super::*;

    #[test]
    fn a_time_means_what_was_typed_or_is_refused() {
        let now: Timestamp = "2027-01-08T12:00:00Z".parse().unwrap();
        let before = |minutes: u64| now.as_millisecond() as u64 - minutes * 60_000;
        let read = |text| TypedTime::read_at(text, now).map(|it| (it.first, it.last - it.first));
        for (text, minutes, width) in [
            ("2h", 120, 0),
            ("2h ago", 120, 0),
            ("30m", 30, 0),
            ("1h30min", 90, 0),
            ("2027-01-08", 720, 0),
            ("2027-01-08T09:00", 180, 0),
            ("2027-01-08T18:00+09:00", 180, 0),
            ("2027-01-08T09:00:00Z", 180, 999),
            ("2027-01-08 04:00:00-05:00", 180, 999),
            ("2027-01-08T09:00:00.000Z", 180, 0),
        ] {
            assert_eq!(read(text), Ok((before(minutes), width)), "{text}");
        }
        for text in
            ["09:00", "09:00:00", "1d 09:00:00", "+2h", "2027-01-08T09:00[Asia/Tokyo]", "7", ""]
        {
            assert!(read(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_later_version_with_an_earlier_date_puts_the_choice_in_doubt() {
        let chosen = Chosen { number: 1, root: Default::default(), unix_ms: Some(10) };
        let judge = |unix_ms| {
            let published = Some(Publication { unix_ms, by: "owner".parse().unwrap() });
            let (root, cause, tags, deliveries, is_pruned) = Default::default();
            let previous = Previous::Forgotten;
            let later =
                Found { number: 3, root, previous, published, cause, tags, deliveries, is_pruned };
            TypedTime { first: 50, last: 50, now: None }.require_in_order(&later, chosen).is_ok()
        };
        assert_eq!([20, 50, 51].map(judge), [false, false, true]);
    }

    #[test]
    fn a_deletion_takes_no_bare_m() {
        for text in ["6m", "6M", "6 m", "1y6m", "2y5m7d3h", "6m ago"] {
            assert!(TypedTime::read_for_deletion(text).unwrap_err().contains("`mo`"), "{text}");
        }
        for text in ["6mo", "6min", "6 months", "500ms", "P6M", "7d", "2027-01-08T09:00"] {
            assert!(TypedTime::read_for_deletion(text).is_ok(), "{text}");
        }
    }
}
