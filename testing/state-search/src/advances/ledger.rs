//! One leaf's count, window and credit, by the rules of the ledger's `counts` and `credit`.

pub const WINDOW: u8 = 2;
pub const COUNT: u8 = 3;

/// A line's running totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Totals {
    pub granted: u8,
    pub served: u8,
    pub returned: u8,
}

/// Raises a line that stood at `before` by `units`, in answer to the batch `sequence`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Advance {
    pub epoch: u8,
    pub sequence: u8,
    /// 0 with the answer, and 1 once a top-up has committed.
    pub part: u8,
    pub before: Totals,
    pub units: u8,
    /// The number of the key that sealed it.
    pub key: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Credit {
    pub epoch: u8,
    pub units: u8,
    /// A run that was enrolled in `epoch` died before it made its claims.
    lost: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ledger {
    pub epoch: u8,
    pub free: u8,
    /// Served or forfeited.
    pub charged: u8,
    pub credit: Option<Credit>,
    pub revoked: bool,
    pub runs: [Run; 2],
    /// The number of each epoch's newest key. The one before it is kept too.
    pub keys: [u8; 3],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Run {
    pub line: Option<Totals>,
    /// Its last batch.
    pub sequence: u8,
    /// The epoch that it is enrolled in.
    pub enrolled: Option<u8>,
    /// It is appointed for none of the leaf's paths.
    pub elsewhere: bool,
}

impl Totals {
    pub fn held(self) -> u8 {
        self.granted - self.served - self.returned
    }

    /// Returns a whole window unseen, if the line holds nothing. No earlier grant reaches past that.
    pub fn renounced(self) -> Self {
        let unseen = if self.held() == 0 { WINDOW } else { 0 };
        Self { granted: self.granted + unseen, returned: self.returned + unseen, ..self }
    }
}

impl Ledger {
    pub fn window(&self) -> u8 {
        let lines = self.runs.iter().filter_map(|run| run.line).map(Totals::held);
        lines.chain(self.credit.map(|credit| credit.units)).sum()
    }

    /// The present leader's credit.
    pub fn own_credit(&self) -> u8 {
        self.credit.filter(|credit| credit.epoch == self.epoch).map_or(0, |credit| credit.units)
    }

    /// The epoch whose advances the run has yet to show.
    pub fn owes_claims(&self, run: usize) -> Option<u8> {
        self.runs[run].enrolled.filter(|epoch| *epoch < self.epoch)
    }

    /// A line that is not open holds nothing, and has what its peer `reported`.
    pub fn totals(&self, run: usize, reported: Totals) -> Totals {
        let emptied = Totals { granted: reported.served + reported.returned, ..reported };
        self.runs[run].line.unwrap_or(emptied)
    }

    pub fn begin_epoch(&mut self) {
        self.epoch += 1;
        self.end_unclaimed();
    }

    pub fn claim(&mut self, run: usize, advance: Advance) {
        let (line, owed) = (self.totals(run, advance.before), self.owes_claims(run));
        if let Some(credit) = self.credit.as_mut().filter(|credit| Some(credit.epoch) == owed)
            && line.granted == advance.before.granted
        {
            let units = advance.units.min(credit.units);
            credit.units -= units;
            self.set_line(run, Totals { granted: line.granted + units, ..line });
        }
    }

    /// Closes the line, if `report` has renounced more than it was granted.
    pub fn close_renounced(&mut self, run: usize, report: Totals) {
        let line = self.totals(run, report);
        if report.served + report.returned > line.granted
            && let Some(returned) = line.granted.checked_sub(report.served)
        {
            self.settle(run, Totals { returned, ..report });
        }
    }

    /// Fails if the totals go back, or are more than the line was granted.
    pub fn settle(&mut self, run: usize, report: Totals) -> Option<()> {
        let line = self.totals(run, report);
        let served = report.served.checked_sub(line.served)?;
        let returned = report.returned.checked_sub(line.returned)?;
        (served + returned <= line.held()).then_some(())?;
        (self.charged, self.free) = (self.charged + served, self.free + returned);
        self.set_line(run, Totals { granted: line.granted, ..report });
        Some(())
    }

    /// Fails if the credit, the count or the window has too little.
    pub fn grant(&mut self, run: usize, line: Totals, credit: u8, count: u8) -> Option<()> {
        self.own_credit().checked_sub(credit)?;
        self.draw(count)?;
        self.credit.iter_mut().for_each(|own| own.units -= credit);
        self.set_line(run, Totals { granted: line.granted + credit + count, ..line });
        Some(())
    }

    /// Fails if the count or the window has too little, or the leaf has another leader's credit.
    pub fn add_credit(&mut self, units: u8) -> Option<()> {
        self.draw(units)?;
        let credit = self.credit.get_or_insert(Credit { epoch: self.epoch, units: 0, lost: false });
        credit.units += units;
        (credit.epoch == self.epoch).then_some(())
    }

    pub fn return_credit(&mut self) {
        let own = self.credit.take_if(|credit| credit.epoch == self.epoch);
        self.free += own.map_or(0, |credit| credit.units);
    }

    /// Charges what a dead run's line holds.
    pub fn forfeit(&mut self, run: usize) {
        self.charged += self.runs[run].line.take().map_or(0, Totals::held);
    }

    /// Ends an enrolment. A run that is `dead` may have spent the credit that it never claimed.
    pub fn unenrol(&mut self, run: usize, dead: bool) {
        let owed = self.owes_claims(run).filter(|_| !self.runs[run].elsewhere);
        self.credit.iter_mut().for_each(|credit| credit.lost |= dead && Some(credit.epoch) == owed);
        self.runs[run].enrolled = None;
        self.end_unclaimed();
    }

    /// Ends an earlier leader's credit once no run is left that could claim any.
    fn end_unclaimed(&mut self) {
        let is_unclaimed = |credit: &mut Credit| {
            let may_claim = |run: &Run| run.enrolled == Some(credit.epoch) && !run.elsewhere;
            credit.epoch < self.epoch && !self.runs.iter().any(may_claim)
        };
        if let Some(credit) = self.credit.take_if(is_unclaimed) {
            *(if credit.lost { &mut self.charged } else { &mut self.free }) += credit.units;
        }
    }

    fn draw(&mut self, units: u8) -> Option<()> {
        let most = if self.revoked { 0 } else { self.free.min(WINDOW - self.window()) };
        (units <= most).then(|| self.free -= units)
    }

    fn set_line(&mut self, run: usize, totals: Totals) {
        self.runs[run].line = Some(totals).filter(|line| line.held() > 0);
    }
}
