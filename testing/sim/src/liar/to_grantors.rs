//! What the liar tells the grantors.
//!
//! Each lie starts from a message that an honest device has sent, so that it is well formed in
//! every respect but the one that it lies about. The liar also keeps lines of its own in good
//! order for a while, as only a line that holds units can lie about them.

use std::collections::BTreeMap;
use std::io;

use countdown_model::check::Check;
use countdown_model::command::{Command, Done};
use countdown_model::group::{Call, FromGrantor, Hello, Reply, ToGrantor};
use countdown_model::query::{Answer, Query};
use countdown_model::refill::{Advance, Batch, Epoch, LineAdvance, LineTotals, Report};
use countdown_model::{CapId, LineId, Position, Release, RunId};
use countdown_wire::{FrameWriter, decode};
use tokio::time::{sleep, timeout};

use super::{Liar, VISIT_LIMIT, push_raw};
use crate::{Checked, ensure};

const ABSURD: [u64; 6] = [65, 1 << 32, 1 << 62, (1 << 62) + 1, u64::MAX - 1, u64::MAX];

/// The liar never asks for units on this line. It only claims to have been given some.
const INVENTED_LINE: LineId = 1 << 40;

/// What the liar knows of its own run.
#[derive(Default)]
struct Run {
    id: Option<RunId>,
    sequence: u64,
    lines: BTreeMap<(CapId, LineId), LineTotals>,
    epoch: Epoch,
    /// Every advance that it has had, logged or not.
    advances: Vec<Advance>,
    seen: Position,
    sent: Vec<ToGrantor>,
}

impl Liar {
    pub(super) async fn lie_to_grantors(&self) {
        let (mut run, gap) = (Run::default(), self.dice.pick(&[16, 64]));
        loop {
            drop(timeout(VISIT_LIMIT, self.visit(&mut run, gap)).await);
            sleep(self.dice.wait(gap)).await;
        }
    }

    async fn visit(&self, run: &mut Run, gap: u64) -> io::Result<()> {
        let roster = self.holders.admin.group().roster();
        let grantor = &roster.members[self.dice.below(roster.members.len())];
        let mut link = self.holders.net.port(self.host).dial(grantor).await?;
        if self.dice.one_in(20) {
            self.count("lies: posing as a grantor");
            link.writer.push(&Hello::Replica)?;
        } else {
            link.writer.push(&Hello::Device {
                group: roster.group,
                seen: 0,
                release: Release::THIS,
            })?;
        }
        link.writer.push(&ToGrantor::Call { id: 0, call: Call::Query(Query::Myself) })?;
        loop {
            self.lie(run, &mut link.writer)?;
            link.writer.flush().await?;
            let listen = async {
                loop {
                    let message = link.reader.message().await?;
                    self.holders.checker.lock().record(check_invented_line(&message));
                    run.hear(message);
                }
            };
            timeout(self.dice.wait(gap), listen).await.unwrap_or(io::Result::Ok(()))?;
        }
    }

    fn lie(&self, run: &mut Run, writer: &mut FrameWriter) -> io::Result<()> {
        let overheard = self.holders.net.overheard();
        let Some(frame) = self.dice.pick_from(&overheard) else { return Ok(()) };
        let messages = || overheard.iter().filter_map(|frame| Some(decode(frame).ok()?.0));
        let message = match self.dice.below(40) {
            roll if roll < 2 || run.id.is_none() => {
                self.dice.pick_from(messages().filter_map(|it| self.start_or_end(run, it)))
            }
            2 => return push_raw(writer, &self.malform(frame.clone())),
            3..6 => {
                self.count("lies: others' messages replayed");
                return push_raw(writer, frame);
            }
            6..9 => {
                self.count("lies: own messages replayed");
                return self.dice.pick_from(&run.sent).map_or(Ok(()), |old| writer.push(old));
            }
            9..12 => {
                self.count("lies: checks");
                let other = self.dice.below(8) as u64;
                let run = run.id.filter(|_| self.dice.one_in(2)).unwrap_or(other);
                Some(ToGrantor::Check(Check { run, number: self.dice.pick(&ABSURD) }))
            }
            _ => {
                let batches = messages().filter_map(|message| match message {
                    ToGrantor::Refill(batch) => Some(batch),
                    _ => None,
                });
                self.dice.pick_from(batches).map(|it| ToGrantor::Refill(self.forge(run, it)))
            }
        };
        let Some(message) = message else { return Ok(()) };
        if matches!(message, ToGrantor::Call { .. }) {
            self.count("lies: runs started or ended");
        }
        writer.push(&message)?;
        run.sent.push(message);
        Ok(())
    }

    /// Starts a run on an honest peer's machine and with its lock, or ends somebody's run.
    fn start_or_end(&self, run: &Run, overheard: ToGrantor) -> Option<ToGrantor> {
        let ToGrantor::Call { id, call: Call::Command(mut request, mut command) } = overheard
        else {
            return None;
        };
        let Command::StartRunOf { previous, address, .. } = &mut command else { return None };
        let theirs = previous.map_or(0, |run| run + 1) + self.dice.below(4) as u64;
        *previous = if self.dice.one_in(8) { Some(theirs) } else { run.id };
        *address = self.holders.net.endpoint(self.host).address;
        if run.id.is_some() && self.dice.one_in(2) {
            let own = run.id.filter(|_| self.dice.one_in(8));
            command = Command::EndRun { run: own.unwrap_or(theirs) };
        }
        (request.floor, request.nonce) = (run.seen, self.dice.any());
        Some(ToGrantor::Call { id, call: Call::Command(request, command) })
    }

    fn forge(&self, run: &mut Run, mut batch: Batch) -> Batch {
        if self.dice.one_in(6) {
            // If the ledger believed this, it would hand out units that the honest peer still has.
            self.count("lies: another run's lines");
            batch.sequence += 1;
            for report in &mut batch.reports {
                report.totals.returned += self.dice.scale(16);
            }
            return batch;
        }
        run.sequence += 1;
        (batch.run, batch.sequence) = (run.id.unwrap_or_default(), run.sequence);
        (batch.epoch, batch.near) = (run.epoch, true);
        batch.renounces = run.sequence.is_multiple_of(12);
        self.forge_claims(run, &mut batch.claims);
        batch.reports.iter_mut().for_each(|report| self.forge_report(run, report));
        self.invent_claim(&mut batch);
        if self.dice.one_in(8) {
            batch.reports.extend(batch.reports.clone());
        }
        batch
    }

    /// To the `claims` of an honest run, adds its own: logged ones, repeats, and ones that it alters.
    fn forge_claims(&self, run: &Run, claims: &mut Vec<Advance>) {
        for advance in run.advances.iter().rev().take(8).rev().filter(|_| !self.dice.one_in(4)) {
            self.count("lies: advances claimed");
            let mut larger = Advance { sequence: run.sequence, ..advance.clone() };
            larger.lines.iter_mut().for_each(|line| line.units = 48);
            claims.extend([advance.clone(), advance.clone(), larger]);
        }
    }

    /// Claims the credit of busy leaves with a made-up seal, and asks what has come of that.
    fn invent_claim(&self, batch: &mut Batch) {
        let (line, before) = (INVENTED_LINE, LineTotals::default());
        let all = |report: &Report| LineAdvance { cap: report.cap, line, before, units: 48 };
        let (sequence, lines) = (batch.sequence + 1, batch.reports.iter().map(all).collect());
        self.count("lies: advances invented");
        batch
            .claims
            .insert(0, Advance { sequence, part: 0, lines, seal: [self.dice.any() as u8; 16] });
        let ask = |it: &Report| Report {
            cap: it.cap,
            line,
            totals: before,
            need: 0,
            want: 0,
            ..Report::default()
        };
        let asks: Vec<_> = batch.reports.iter().map(ask).collect();
        batch.reports.extend(asks);
    }

    fn forge_report(&self, run: &mut Run, report: &mut Report) {
        let dice = &self.dice;
        if dice.one_in(6) {
            self.count("lies: another run's lines");
            report.totals.returned += dice.scale(16);
            return;
        }
        let holding = run.lines.iter().filter(|(_, it)| it.granted > it.served + it.returned);
        let holding = dice.pick_from(holding.map(|(key, _)| *key)).filter(|_| !dice.one_in(3));
        let cap = self.some_cap().filter(|_| dice.one_in(3)).unwrap_or(report.cap);
        (report.cap, report.line) = holding.unwrap_or((cap, dice.below(2) as u64));
        let totals = run.lines.entry((report.cap, report.line)).or_default();
        // It says that it has served units, or given them back, whatever it did with them.
        let held = totals.granted.saturating_sub(totals.served + totals.returned);
        let served = dice.pick(&[0, 0, 0, held.min(1), held / 4]);
        totals.served += served;
        totals.returned += dice.pick(&[0, held - served, held - served]);
        (report.totals.served, report.totals.returned) = (totals.served, totals.returned);
        report.totals.granted = totals.granted;
        report.need = totals.granted + dice.pick(&[0, 0, 1, 8, 64]);
        report.want = report.need + dice.pick(&[0, 0, 48]);
        (report.recent, report.depots) = (dice.pick(&[0, 200, u16::MAX]), dice.pick(&[0, 3, 255]));
        (report.allowance, report.is_pressed) = (report.line as u8, report.depots > 0);
        let field =
            if dice.one_in(2) { &mut report.totals.served } else { &mut report.totals.returned };
        let lie = match dice.below(12) {
            0..3 => {
                *field += dice.scale(100);
                "lies: totals too high"
            }
            3 => {
                *field = field.saturating_sub(dice.scale(100));
                "lies: totals that shrink"
            }
            4 => {
                *field = dice.pick(&ABSURD);
                "lies: absurd totals"
            }
            5 => {
                (report.need, report.want) = (dice.pick(&ABSURD), dice.pick(&[0, u64::MAX]));
                "lies: absurd needs"
            }
            6 => {
                let host = dice.below(self.holders.net.hosts());
                report.reader = Some(self.holders.net.endpoint(host).device.into());
                "lies: false claims"
            }
            7 => {
                report.cap = CapId(dice.any().to_le_bytes());
                "lies: unknown capabilities"
            }
            _ => "lies: needs that no read has",
        };
        self.count(lie);
    }
}

fn check_invented_line(message: &FromGrantor) -> Checked {
    let FromGrantor::Notice { notice, .. } = message else { return Ok(()) };
    for update in notice.updates.iter().filter(|update| update.line == INVENTED_LINE) {
        ensure!(update.granted == 0, "an advance that the liar invented was booked: {update:?}");
    }
    Ok(())
}

impl Run {
    fn hear(&mut self, message: FromGrantor) {
        match message {
            FromGrantor::Welcome { position, .. } => self.seen = position,
            FromGrantor::Reply { result: Ok(Reply::Done(Done::Started(id))), .. } => {
                self.become_run(Some(id));
            }
            FromGrantor::Reply { result: Ok(Reply::Answer(Answer::Device(me))), .. } => {
                self.become_run(me.run);
            }
            FromGrantor::Notice { notice, .. } if Some(notice.run) == self.id => {
                self.epoch = self.epoch.max(notice.epoch);
                for part in notice.advance.iter().flat_map(|advance| &advance.lines) {
                    let granted = part.before.granted + u64::from(part.units);
                    if granted < u64::from(u32::MAX) {
                        self.lines.entry((part.cap, part.line)).or_default().granted = granted;
                    }
                }
                self.advances.extend(notice.advance);
                for update in notice.updates {
                    let Some(totals) = self.lines.get_mut(&(update.cap, update.line)) else {
                        continue;
                    };
                    // An answer to absurd totals repeats them.
                    if update.granted < u64::from(u32::MAX) {
                        totals.granted = totals.granted.max(update.granted);
                    }
                }
            }
            _ => {}
        }
    }

    fn become_run(&mut self, id: Option<RunId>) {
        if std::mem::replace(&mut self.id, id) != id {
            self.lines.clear();
        }
    }
}
