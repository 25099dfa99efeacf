//! Promise 5 for capabilities that follow: each delivers only versions that it has named.

use super::{Finding, Instant, Run};
use crate::plan::CapIndex;
use crate::{Micros, Summary};

impl<'a> Run<'a> {
    pub(super) fn versions_named(&self) -> Finding {
        let (mut finding, mut moved) = (Finding::default(), 0);
        for part in self.parts {
            for (&cap, &(lowest, highest)) in &part.versions.delivered {
                self.check_named(&mut finding, cap, lowest, highest);
                moved += u64::from(lowest < highest);
            }
            if let reads @ 1.. = part.versions.went_back {
                finding.wrong(format!("{reads} reads went back to an earlier version"));
            }
        }
        let published = self.parts.iter().map(|part| part.versions.published.len()).sum::<usize>();
        let mut evidence =
            format!("{published} versions were published, and {moved} capabilities followed");
        let mut lags: Vec<_> = (2..=self.plan.versions()).filter_map(|it| self.lag(it)).collect();
        lags.sort_unstable();
        if let (Some(median), Some(longest)) = (lags.get(lags.len() / 2), lags.last()) {
            let (median, longest) = (median / 1_000, longest / 1_000);
            evidence += &format!(
                "; the last reader moved on after {median} ms in the median, and {longest} ms at most"
            );
        }
        finding.with(moved > 0, evidence)
    }

    fn check_named(&self, finding: &mut Finding, cap: CapIndex, lowest: u64, highest: u64) {
        let name = self.name(cap);
        let revoked = self.revocations_over(cap);
        let mut revoked = revoked.filter_map(|(part, it)| Some(Instant(part, it.acknowledged?)));
        match self.publication(highest) {
            None if highest != 1 => {
                finding
                    .wrong(format!("{name} delivered version {highest}, which nobody published"));
            }
            Some((part, sent, _)) if revoked.any(|at| Instant(part, sent).is_after(at)) => {
                finding.wrong(format!(
                    "{name} delivered version {highest}, from after its revocation"
                ));
            }
            _ => {}
        }
        let mut made = self.parts.iter().flat_map(|part| {
            let own = part.delegations.iter().filter(move |made| made.cap == cap);
            own.map(move |made| Instant(part, made.sent))
        });
        if let Some((part, _, Some(replaced))) = self.publication(lowest + 1)
            && made.any(|sent| sent.is_after(Instant(part, replaced)))
        {
            finding.wrong(format!("{name} delivered version {lowest}, from before its issue"));
        }
    }

    /// From the acknowledgment of a version to the sending of the last read in an earlier one.
    fn lag(&self, number: u64) -> Option<Micros> {
        let earlier = self.parts.iter().flat_map(|part| part.versions.last_read.range(..number));
        let last = earlier.map(|(_, sent)| *sent).max()?;
        Some(last.saturating_sub(self.publication(number)?.2?))
    }

    fn publication(&self, number: u64) -> Option<(&'a Summary, Micros, Option<Micros>)> {
        self.parts.iter().find_map(|part| {
            let (sent, acknowledged) = *part.versions.published.get(&number)?;
            Some((part, sent, acknowledged))
        })
    }
}
