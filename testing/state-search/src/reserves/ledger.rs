//! One count, two pooled leaves and their lines, by the rules of `counts.rs` and `debts.rs`.

pub const WINDOW: u8 = 2;
pub const RESERVE: u8 = 4;
/// Stands for the eighth of a count that may lie beyond allowances.
const MOST_BEYOND: u8 = 3;

/// A rule to leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Bug {
    /// Lines behind a fence are stopped only when the sweep marks their leaf.
    StopsAtSweep,
    /// A leaf behind a fence gets units until it is marked.
    GrantBehindFence,
    /// A line loses its mark once it holds no more than its allowance.
    MarkEndsEarly,
    /// An update names the booked total of a stopped line.
    UpdateRenewsStopped,
    /// A debt stops no line.
    DebtStopsNothing,
    /// A count that is in debt, and was topped up, gives reserves.
    ReserveInDebt,
    /// A top-up lets a count put off its debt although stopped reserves are out.
    DebtPutOffForReserves,
    /// A forfeit writes off a debt that other stopped reserves could pay.
    ForfeitFreesReserves,
    /// A second debt leaves free units alone, as the first did since its top-up.
    SecondDebtPutOff,
    /// The bound on reserves is kept for each leaf, and not for the count that they share.
    BoundByLeaf,
    /// A peer takes an advance for a check.
    AdvanceRenews,
    /// A peer renounces a window, and the ledger closes its line.
    RenouncesAWindow,
    /// The ledger books more than a line was granted.
    BelievesTotals,
    /// Settled units leave the line's part of the window before they leave the rest.
    SettlesWindowFirst,
    /// A grant gives a line a smaller part of the window than it has.
    GrantLowersPart,
    /// A line is narrowed although its peer has yet to hear of the latest grant.
    NarrowsPastGrant,
    /// A line with no reserve is narrowed, and so gets one that nothing has stopped.
    NarrowsPlainLine,
    /// A peer takes its allowance from an update that brings no units.
    LateUpdateSetsAllowance,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Totals {
    pub granted: u8,
    pub served: u8,
    pub returned: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Update {
    pub granted: u8,
    pub allowance: u8,
    pub booked: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Leaf {
    #[default]
    Live,
    Fenced,
    Marked,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Line {
    leaf: usize,
    totals: Totals,
    /// What it holds beyond its allowance.
    beyond: u8,
    stopped: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ledger {
    pub count: u8,
    pub free: u8,
    pub leaves: [Leaf; 2],
    /// A grant has left more than [`MOST_BEYOND`] units beyond allowances.
    pub took_too_much: bool,
    lines: Vec<Line>,
    /// A deposed leader's, of the first leaf.
    credit: u8,
    owed: u8,
    topped_up_in_debt: bool,
    bug: Option<Bug>,
}

impl Totals {
    pub fn held(self) -> u8 {
        self.granted - self.served - self.returned
    }
}

impl Ledger {
    pub fn new(count: u8, leaves: &[usize], credit: u8, bug: Option<Bug>) -> Self {
        let lines = leaves.iter().map(|&leaf| Line { leaf, ..Line::default() }).collect();
        Self { count, free: count - credit, lines, credit, bug, ..Self::default() }
    }

    pub fn is_stopped(&self, line: usize) -> bool {
        self.lines[line].stopped
    }

    pub fn booked(&self, line: usize) -> u8 {
        self.lines[line].totals.served
    }

    /// The line's part of the window.
    pub fn part(&self, line: usize) -> u8 {
        self.lines[line].totals.held() - self.lines[line].beyond
    }

    pub fn window(&self, leaf: usize) -> u8 {
        let lines = (0..self.lines.len()).filter(|line| self.lines[*line].leaf == leaf);
        lines.map(|line| self.part(line)).sum::<u8>() + if leaf == 0 { self.credit } else { 0 }
    }

    /// The count once its debt is paid.
    pub fn rightful_count(&self) -> u8 {
        self.count - self.owed
    }

    pub fn debt_receipt(&self) -> u8 {
        if self.owed > 0 { self.window(0) + self.window(1) } else { 0 }
    }

    /// A closed line has none.
    pub fn update(&self, line: usize) -> Option<Update> {
        let Line { totals, stopped, .. } = self.lines[line];
        let booked = if stopped && !self.has(Bug::UpdateRenewsStopped) { 0 } else { totals.served };
        let update = Update { granted: totals.granted, allowance: self.part(line), booked };
        (totals.held() > 0).then_some(update)
    }

    /// Fails where the real ledger would clamp, since the search tries the smaller amounts too.
    pub fn grant(&mut self, at: usize, units: u8, allowance: u8) -> Option<()> {
        let (line, part) = (self.lines[at], self.part(at));
        let held = line.totals.held() + units;
        let beyond = held.checked_sub(allowance)?;
        let is_live = match self.leaves[line.leaf] {
            Leaf::Fenced => self.has(Bug::GrantBehindFence),
            leaf => leaf == Leaf::Live,
        };
        let counted = |other: &&Line| other.leaf == line.leaf || !self.has(Bug::BoundByLeaf);
        let all_beyond: u8 = self.lines.iter().filter(counted).map(|line| line.beyond).sum();
        let least = if self.has(Bug::GrantLowersPart) { 0 } else { part };
        let is_allowed = is_live
            && !line.stopped
            && (beyond <= line.beyond || self.owed == 0 || self.has(Bug::ReserveInDebt))
            && held <= RESERVE
            && (least..=part + WINDOW - self.window(line.leaf)).contains(&allowance)
            && all_beyond - line.beyond + beyond <= MOST_BEYOND;
        self.free = self.free.checked_sub(units).filter(|_| is_allowed)?;
        self.lines[at].totals.granted += units;
        self.lines[at].beyond = beyond;
        self.took_too_much |= self.lines.iter().map(|line| line.beyond).sum::<u8>() > MOST_BEYOND;
        Some(())
    }

    /// Lowers the line's part to the `allowance` of a peer that knows of `granted`.
    pub fn narrow(&mut self, at: usize, granted: u8, allowance: u8) -> Option<()> {
        let (line, narrowing) = (self.lines[at], self.part(at).checked_sub(allowance)?);
        let is_allowed = (line.totals.granted == granted || self.has(Bug::NarrowsPastGrant))
            && (line.beyond > 0 || self.has(Bug::NarrowsPlainLine))
            && !line.stopped
            && self.lines.iter().map(|line| line.beyond).sum::<u8>() + narrowing <= MOST_BEYOND;
        is_allowed.then(|| self.lines[at].beyond += narrowing)
    }

    /// Books one unit of the credit to a line whose peer knows of `granted`, as its claim will.
    pub fn advance(&mut self, line: usize, granted: u8) -> Option<()> {
        let line = &mut self.lines[line];
        let continues = line.leaf == 0 && line.totals.granted == granted;
        self.credit = self.credit.checked_sub(1).filter(|_| continues)?;
        line.totals.granted += 1;
        Some(())
    }

    /// Fails if the totals are impossible, or no news.
    pub fn settle(&mut self, at: usize, Totals { served, returned, .. }: Totals) -> Option<()> {
        let before = self.lines[at].totals;
        let back = returned.checked_sub(before.returned)?;
        let gone = served.checked_sub(before.served)? + back;
        (gone > 0 && (gone <= before.held() || self.has(Bug::BelievesTotals))).then_some(())?;
        let granted = before.granted.max(served + returned);
        self.lines[at].totals = Totals { granted, served, returned };
        self.release(at, gone, back, 0);
        Some(())
    }

    /// Takes back all that the peer has not served, and carries on from the peer's totals.
    pub fn close_renounced(&mut self, line: usize, reported: Totals) {
        let returned = self.lines[line].totals.granted - reported.served;
        self.settle(line, Totals { returned, ..reported });
        self.lines[line].totals = reported;
    }

    /// Takes the returned units out of the line's totals, and says how many they were.
    pub fn forget_returned(&mut self, line: usize) -> u8 {
        let totals = &mut self.lines[line].totals;
        totals.granted -= totals.returned;
        std::mem::take(&mut totals.returned)
    }

    pub fn forfeit(&mut self, line: usize) {
        let lost = self.lines[line].totals.held();
        self.lines[line].totals.granted -= lost;
        self.release(line, lost, 0, lost);
    }

    /// Returns the receipt.
    pub fn fence(&mut self, leaf: usize) -> Option<u8> {
        (self.leaves[leaf] == Leaf::Live).then(|| self.leaves[leaf] = Leaf::Fenced)?;
        if !self.has(Bug::StopsAtSweep) {
            self.stop(leaf);
        }
        Some(self.window(leaf))
    }

    pub fn sweep(&mut self, leaf: usize) -> Option<()> {
        (self.leaves[leaf] == Leaf::Fenced).then(|| self.leaves[leaf] = Leaf::Marked)?;
        self.stop(leaf);
        Some(())
    }

    pub fn take_back(&mut self, units: u8) -> Option<()> {
        (self.free + self.outstanding() >= self.owed + units).then(|| self.owed += units)?;
        self.pay(self.free, 0, false);
        if self.owed > 0 && !self.has(Bug::DebtStopsNothing) {
            (0..2).for_each(|leaf| self.stop(leaf));
        }
        if self.lines.iter().any(|line| line.stopped) && !self.has(Bug::SecondDebtPutOff) {
            self.topped_up_in_debt = false;
            self.pay(0, 0, false);
        }
        Some(())
    }

    pub fn top_up(&mut self, units: u8) {
        self.count += units;
        self.free += units;
        self.topped_up_in_debt |= self.owed > 0;
    }

    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn outstanding(&self) -> u8 {
        self.lines.iter().map(|line| line.totals.held()).sum::<u8>() + self.credit
    }

    fn stop(&mut self, leaf: usize) {
        for line in self.lines.iter_mut().filter(|line| line.leaf == leaf) {
            line.stopped |= line.beyond > 0;
        }
    }

    /// Follows up `gone` units that have left a line. Some came `back`, and some were `lost`.
    fn release(&mut self, at: usize, gone: u8, back: u8, lost: u8) {
        let Line { totals, beyond, stopped, .. } = self.lines[at];
        let beyond = match self.has(Bug::SettlesWindowFirst) {
            true => beyond.min(totals.held()),
            false => beyond.saturating_sub(gone),
        };
        let keeps_mark = if self.has(Bug::MarkEndsEarly) { beyond } else { totals.held() } > 0;
        self.lines[at] = Line { beyond, stopped: stopped && keeps_mark, ..self.lines[at] };
        self.free += back;
        self.pay(back, lost, stopped && !self.has(Bug::DebtPutOffForReserves));
    }

    fn pay(&mut self, back: u8, lost: u8, is_of_stopped_line: bool) {
        let stopped =
            self.lines.iter().filter(|it| it.stopped && !self.has(Bug::ForfeitFreesReserves));
        let on_stopped = self.owed.min(stopped.map(|line| line.totals.held()).sum());
        let (out, rest) = (self.outstanding(), self.owed.saturating_sub(lost).max(on_stopped));
        let stopped_back = if is_of_stopped_line { rest.min(back) } else { 0 };
        let (due, payable) = match self.topped_up_in_debt {
            true => (rest, rest.saturating_sub(out).max(stopped_back)),
            false => (self.owed.min(out + back), self.owed.min(out + back)),
        };
        let paid = payable.min(self.free);
        self.free -= paid;
        self.count -= paid;
        self.owed = (due - paid).min(out);
        self.topped_up_in_debt &= self.owed > 0;
    }
}
