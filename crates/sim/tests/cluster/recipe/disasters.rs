//! The disasters, and what the operator does before it opens the ledger again.

use mendlog_base::Position;
use mendlog_ledger::{Caller, Control, Operation, Outcome};
use mendlog_offline::restore::{Settings, Target};
use mendlog_replica::Call;
use mendlog_sim::{Image, Messages, mark, seconds};
use mendlog_state::{Found, Query};

use super::books::Record;
use super::scheme::{BANKS, Scheme};
use crate::pruning::cut_off_from_archive;
use crate::restore::to;

impl Scheme {
    /// Takes some steps, and then has a disaster of any kind.
    pub fn live_until_a_disaster(&mut self) {
        self.take_steps(30);
        self.cluster.assert_archived();
        match self.rng.below(8) {
            0 | 1 => {
                self.lose_the_archive();
                self.take_steps(40);
                self.restore(&to(Target::End), &[]);
            }
            2 | 3 => {
                self.take_steps(30);
                self.cluster.assert_archived();
                let back = self.rng.within(0..=40);
                let cut = Position(self.end().0.saturating_sub(back)).max(self.set_up_at);
                let settings = Settings {
                    forgets_refusals: self.rng.one_in(2),
                    ..to(Target::Position(cut))
                };
                self.restore(&settings, &[]);
            }
            4 | 5 => {
                self.lose_the_archive();
                self.take_steps(10);
                let deposed = self.depose_a_primary();
                self.take_steps(20);
                self.may_be_in_doubt = true;
                self.restore(&to(Target::End), &[deposed]);
            }
            6 if self.incarnations.len() > 1 => {
                let earlier = &self.incarnations[..self.incarnations.len() - 1];
                let undo = Settings {
                    from: Some(self.rng.of(earlier)),
                    brings_back: true,
                    ..Settings::default()
                };
                self.may_be_in_doubt = true;
                self.restore(&undo, &[]);
            }
            _ => self.recover(),
        }
    }

    fn take_steps(&mut self, most: u64) {
        (0..self.rng.within(0..=most)).for_each(|_| self.step());
    }

    fn lose_the_archive(&mut self) {
        let all = self.cluster.all();
        cut_off_from_archive(&mut self.cluster, all);
    }

    /// Leaves an uncommitted payment on a primary's disk, and has the next primary refuse it. Returns that disk.
    fn depose_a_primary(&mut self) -> Image {
        let sender = Caller::Bank(self.rng.of(&BANKS));
        let invoice = self.draw_invoice(sender);
        let nth = self.attempt(invoice).expect("a new return has its payment");
        let Record { chain, .. } = self.records[nth].clone();
        let operations = Vec::from_iter(chain.iter().copied().map(Operation::Transfer));
        let request = self.request(sender, &operations);

        let primary = self.cluster.primary();
        (self.cluster.lose(Messages::of("prepare"))).lose(Messages::of("pulled"));
        self.cluster.call(primary, Call::Write(request));
        self.cluster.settle().crash([primary]).heal();

        let freeze = |debits| Control::FreezeAccount {
            account: chain[0].debit,
            debits,
            credits: false,
        };
        self.control(freeze(true));
        if self.send(sender, &chain, None).is_ok() {
            self.note_answer(nth);
        }
        self.control(freeze(false));
        self.cluster.disk_image(primary)
    }

    fn restore(&mut self, settings: &Settings, salvaged: &[Image]) {
        self.cluster.destroy_all_disks();
        cut_off_from_archive(&mut self.cluster, []).run_for(seconds(2));
        let plan = self.cluster.restore(settings, salvaged);
        let all = self.cluster.all();
        self.cluster.start(all);
        self.read_new_incarnation();
        self.repeat_lost_closes();
        if self.marks_everyone {
            for sender in BANKS
                .map(Caller::Bank)
                .into_iter()
                .chain([Caller::Operator])
            {
                self.control(mark(sender, self.incarnation()));
            }
        }
        self.cluster.open(&plan);
        self.read_restores();
    }

    /// Recovers every disk in place, which loses nothing.
    fn recover(&mut self) {
        let all = self.cluster.all();
        self.cluster.assert_converges().stop(all.clone());
        let plan = self.cluster.recover(all.clone());
        self.cluster.start(all);
        self.read_new_incarnation();
        if self.restores.is_closed() {
            self.cluster.open(&plan);
            self.read_restores();
        }
    }

    fn read_new_incarnation(&mut self) {
        self.log.clear();
        self.read_on();
        self.read_restores();
        self.incarnations.push(self.incarnation());
    }

    fn read_restores(&mut self) {
        let Found::Restores(restores) = self.cluster.read(Query::Restores) else {
            unreachable!("the history checks each reply's kind")
        };
        self.restores = restores;
    }

    fn repeat_lost_closes(&mut self) {
        let results = self.log.iter().filter_map(|it| it.result);
        let is_close = |it: &(Operation, Outcome)| {
            matches!(
                it,
                (
                    Operation::Control(Control::CloseCycle { .. }),
                    Outcome::Accepted
                )
            )
        };
        let kept = results.filter(is_close).count() as u64;
        for cycle in kept + 1..=self.closed_cycles {
            self.control(Control::CloseCycle { cycle });
            self.reached.insert("a lost close was repeated");
        }
        self.closed_cycles = self.closed_cycles.max(kept);
    }
}
