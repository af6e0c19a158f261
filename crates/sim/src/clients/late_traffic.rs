//! Traffic that tests the ID window: transfers that have dates or are named by them, version 7 IDs, payments that are sent again
//! much later in new requests and with other dates, low limits on undated IDs, request numbers that
//! are skipped and then used late, and new clients that send only a few requests. The operator may have TLS, and
//! then it and the banks also send each other's transfers again.

use mendlog_base::Timestamp;
use mendlog_ledger::{
    Author, BankId, Caller, CertificateSerial, ClientId, Control, IdWindow, Limit, MAX_DATE_LEAD,
    MAX_TIMEOUT_SECONDS, Name, Operation, Request, RequestId, SetLimit, Step, Transfer, TransferId,
    TransferKind,
};
use mendlog_state::{FirstOutcomes, Query, Stage};

use crate::{Rng, Setup, millis, seconds};

/// The most clients that a run creates. With more, each client would send too rarely.
const MAX_CLIENTS: usize = 60;

/// Alters some of the workload's random requests and reads, so that they test the ID window.
pub(crate) struct LateTraffic {
    rng: Rng,
    /// Draws the extreme values.
    edges: Rng,
    /// The wall-clock time at which the run began.
    start: Timestamp,
    /// The true wall-clock time, which the caller keeps up to date.
    pub now: Timestamp,
    sent: Vec<Request>,
    /// The share of the operator's requests that come over TLS.
    share_with_tls: f64,
}

impl LateTraffic {
    /// Draws a small ID window, which the run will soon fill, or `None` for the default window.
    /// Most runs with an archive get a small window. A few runs without an archive get one too, to
    /// check that entries never leave the window unless they have been archived.
    pub fn draw_window(setup: &Setup) -> Option<IdWindow> {
        let mut rng = Rng::new(setup.seed.rotate_left(23));
        let has_window = if setup.buckets > 0 {
            !rng.one_in(4)
        } else {
            rng.one_in(10)
        };
        has_window.then(|| IdWindow {
            seconds: rng.of(&[0, 1, 1, 3]),
            entries: rng.of(&[0, 10, 200]),
        })
    }

    pub fn new(mut rng: Rng, start: Timestamp) -> Self {
        Self {
            share_with_tls: rng.of(&[0.0, 0.5, 1.0, 1.0]),
            edges: Rng::new(rng.clone().any()),
            rng,
            start,
            now: start,
            sent: Vec::new(),
        }
    }

    /// Returns a variation of the request `drawn`, to send in its place. Some of its transfers are
    /// given a date. The variation may also repeat an earlier request's operations, use a lower
    /// request number, or come from a new client, which is then added to `clients`.
    pub fn vary_write(&mut self, drawn: Request, clients: &mut Vec<RequestId>) -> Request {
        let mut id = drawn.id();
        let mut operations: Vec<Operation> = drawn.operations().map(|it| self.date(it)).collect();
        match self.rng.below(12) {
            draw @ (0 | 1 | 5 | 6) if draw < 5 || self.share_with_tls > 0.0 => {
                // The operator repeats a bank's request, and a bank the operator's.
                let is_source = |sender| match draw < 5 {
                    true => sender == id.caller,
                    false => (sender == Caller::Operator) != (id.caller == Caller::Operator),
                };
                let sources = self.sent.iter().filter(|it| is_source(it.id().caller));
                if let Some(old) = self.rng.pick(sources) {
                    operations = old.operations().collect();
                }
                if self.rng.one_in(2) {
                    operations = operations.into_iter().map(|it| self.date(it)).collect();
                }
                if self.edges.one_in(6) {
                    operations.iter_mut().for_each(|it| self.move_to_edge(it));
                }
            }
            2 => id.number = self.rng.within(1..=id.number),
            3 if clients.len() < MAX_CLIENTS => {
                id = RequestId {
                    client: ClientId(self.rng.uuid()),
                    number: 1,
                    ..id
                };
                clients.push(id);
            }
            4 if id.caller == Caller::Operator && self.rng.one_in(4) => {
                let bank = match self.rng.of(clients).caller {
                    Caller::Bank(bank) => bank,
                    Caller::Operator => BankId(1),
                };
                let (limit, value) = match self.rng.below(8) {
                    0 => (Limit::IdWithDate, self.rng.of(&[0, 1, 1])),
                    1 => (Limit::UnverifiableIds, self.rng.of(&[0, 1, 1])),
                    2 | 3 => (Limit::TotalUndatedIds, self.rng.scale(0..=5000)),
                    4 | 5 => (Limit::ReservedUndatedIds, self.rng.scale(0..=200)),
                    _ => (Limit::UndatedIds, self.rng.scale(0..=200)),
                };
                let change = Control::SetLimit(SetLimit {
                    bank: Some(bank).filter(|_| limit != Limit::TotalUndatedIds),
                    limit,
                    value: Some(value),
                });
                return Request::new(id, &[Operation::Control(change)]).expect("it is well-formed");
            }
            _ => {}
        }
        // A repeat may keep, add or drop this. Below level 6 it gets the whole request rejected.
        match self.rng.below(4) {
            0 => operations
                .iter_mut()
                .for_each(|it| self.name_by_date(it, 3)),
            1 => operations
                .iter_mut()
                .for_each(|it| self.name_by_date(it, 0)),
            _ => {}
        }
        let are_checked = self.rng.one_in(8);
        for operation in &mut operations {
            if let Operation::Transfer(transfer) = operation {
                transfer.id_checked = are_checked && !transfer.named_by_date;
            }
        }
        let mut request = Request::new(id, &operations).expect("it is well-formed");
        if id.caller == Caller::Operator && self.rng.chance(self.share_with_tls) {
            let author = Author {
                certificate: CertificateSerial([9; 20]),
                name: Name::new(b"dave"),
                step: Step::Alone,
            };
            request = request.with_author(author).expect("it is well-formed");
        }
        self.sent.push(request.clone());
        request
    }

    /// Turns some random IDs into version 7 UUIDs, whose dates may be far behind or ahead.
    pub fn vary_id(&mut self, id: TransferId) -> TransferId {
        let date = match self.rng.below(40) {
            0 => Timestamp(self.rng.of(&[0, self.start.0 / 2, self.start.0])),
            1 => self.now + seconds(7200),
            2 => self.now + millis(self.rng.within(0..=900)),
            3..=14 => self.now,
            _ => return id,
        };
        let milliseconds = u128::from(date.0 / 1_000_000);
        TransferId(milliseconds << 80 | 7 << 76 | 2 << 62 | id.0 >> 66)
    }

    /// With probability 1/2, returns a query that looks transfers up within a random time range,
    /// or among the kept IDs too. It asks for `ids`, and for a few transfer IDs from earlier requests.
    /// Or it asks whether an earlier request's transfers have been sent.
    pub fn search(&mut self, sender: Caller, ids: &[TransferId]) -> Option<Query> {
        if self.rng.one_in(2) {
            return None;
        }
        let old = self.rng.pick(self.sent.iter());
        if let Some(request) = old
            && request.operations().all(|it| it.as_transfer().is_some())
            && self.rng.one_in(3)
        {
            return Some(Query::FirstOutcomes(Box::new(FirstOutcomes {
                request: request.clone(),
                stage: Stage::Unsent {
                    trusts_dates: false,
                    since: Timestamp(0),
                },
                may_wait: self.rng.one_in(2),
            })));
        }
        let old = old.into_iter().flat_map(Request::operations);
        let old = old.filter_map(|it| Some(it.as_transfer()?.id)).take(3);
        if self.rng.one_in(3) {
            return Some(Query::TransfersOrKept {
                sender: self.rng.one_in(2).then_some(sender),
                ids: ids.iter().copied().chain(old).collect(),
            });
        }
        let since = Timestamp(self.rng.within(self.start.0 - 2_000_000_000..=self.now.0));
        Some(Query::TransfersDuring {
            sender: self.rng.one_in(2).then_some(sender),
            ids: ids.iter().copied().chain(old).collect(),
            times: since..=since + millis(self.rng.scale(1..=60_000)),
        })
    }

    fn date(&mut self, operation: Operation) -> Operation {
        let Operation::Transfer(transfer) = operation else {
            return operation;
        };
        let created_at = match self.rng.below(60) {
            0 => Some(self.now + seconds(7200)),
            1..=2 => Some(self.now + millis(self.rng.within(0..=500))),
            3..=12 => Some(Timestamp(self.now.0 - self.now.0 % 1_000_000_000)),
            13..=24 => Some(self.now),
            _ => None,
        };
        Operation::Transfer(Transfer {
            created_at,
            named_by_date: transfer.named_by_date && created_at.is_some(),
            ..transfer
        })
    }

    /// Gives a repeated transfer a value at which its encoding or its rules change: a timeout that only a repeat
    /// may have, the first or last date, or a date that is about to come within [`MAX_DATE_LEAD`].
    fn move_to_edge(&mut self, operation: &mut Operation) {
        let Operation::Transfer(transfer) = operation else {
            return;
        };
        if let TransferKind::Hold { timeout_seconds } = &mut transfer.kind {
            let edge = self.edges.of(&[MAX_TIMEOUT_SECONDS, 1 << 30, u32::MAX - 1]);
            *timeout_seconds = edge - 1 + self.edges.of(&[0, 1, 2]);
        } else {
            let soon = self.now + MAX_DATE_LEAD + millis(self.edges.within(0..=300));
            let dates = [Timestamp(1), Timestamp(u64::MAX), soon, soon, soon];
            transfer.created_at = Some(self.edges.of(&dates));
        }
    }

    /// Names a dated transfer by its date in `quarters` of four cases, and otherwise not.
    fn name_by_date(&mut self, operation: &mut Operation, quarters: usize) {
        if let Operation::Transfer(transfer) = operation {
            transfer.named_by_date = transfer.created_at.is_some() && self.rng.below(4) < quarters;
        }
    }
}
