//! Gives the random clients' transfers attachments and long references, and turns some into notes.

use mendlog_ledger::{Annex, MAX_ATTACHMENT, Operation, Reference, Request, TransferKind};

use crate::Rng;

/// The generator of messages.
pub(super) struct Messages(pub Rng);

impl Messages {
    /// The generator for a seed, if that is one of the quarter that send messages. Low seeds never
    /// do, since regression tests use them.
    pub(super) fn of_seed(seed: u64) -> Option<Self> {
        (seed >= 100_000 && seed % 17 >= 13).then(|| Self(Rng::new(seed.rotate_left(11))))
    }

    /// Adds messages to half of all requests.
    pub(super) fn vary(&mut self, request: Request) -> Request {
        let rng = &mut self.0;
        if rng.one_in(2) {
            return request;
        }
        let mut operations = Vec::from_iter(request.operations());
        let mut fields = Vec::new();
        for operation in operations.iter_mut().take(6) {
            let Operation::Transfer(transfer) = operation else {
                return request;
            };
            if transfer.kind == TransferKind::Immediate && rng.one_in(3) {
                (transfer.kind, transfer.amount) = (TransferKind::Note, 0);
            }
            let mut reference = String::new();
            if rng.one_in(4) {
                transfer.reference = Reference::EMPTY;
                reference = rng
                    .of(&["£", "€", "💷"])
                    .repeat(rng.within(18..=35) as usize);
            }
            let near = rng.scale(0..=MAX_ATTACHMENT as u64) as usize;
            let mut attachment = vec![0; rng.of(&[near, near, MAX_ATTACHMENT - near])];
            // Zeros are what damage leaves, and 255 begins a wide frame.
            match rng.below(4) {
                0 => {}
                1 => attachment.fill(255),
                _ => rng.fill(&mut attachment),
            }
            fields.push((reference, attachment));
        }
        let annexes = fields.iter().map(|(text, bytes)| Annex::new(text, bytes));
        Request::with_annexes(request.id(), &operations, annexes).expect("it is well-formed")
    }
}
