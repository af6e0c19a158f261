//! A client's write request. It is validated once on arrival, and from then on carried as the
//! encoded bytes that will be logged.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Few, Level};

use crate::{
    Annex, Author, Caller, CertificateSerial, ClientId, Control, Operation, Step, Transfer,
    TransferKind,
};

/// The most items in one request or look-up.
pub const MAX_ITEMS: usize = 10_000;

/// The most bytes that a request's transfers may count, at [`TRANSFER_BYTES`] each plus their
/// references and attachments. Such a request fits in one batch.
const MAX_REQUEST_BYTES: usize = 1_600_000;

/// An upper bound on the bytes of log that a transfer takes, without its reference and attachment.
const TRANSFER_BYTES: usize = 125;

/// In place of an item's length, this byte says that the item begins with an [`Annex`].
const ANNEXED: u8 = u8::MAX;

/// Identifies a request. A request with a given ID runs at most once.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct RequestId {
    /// Who sent it. Each caller has its own namespace of client IDs.
    pub caller: Caller,
    /// The client that sent it.
    pub client: ClientId,
    /// The request's number among that client's requests, from 1.
    pub number: u64,
}

/// Why a request is malformed. The text names the field as the API does.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Invalid(pub String);

/// A well-formed write: all accounts, all transfers, or all controls.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Request {
    id: RequestId,
    count: u16,
    /// Worked out where the request is made or decoded, so that the primary need not scan it.
    #[borsh(skip)]
    first_hold_step: Option<crate::HoldStep>,
    #[borsh(skip)]
    bulk: Bulk,
    /// Each operation's encoding, after any annex and a byte that gives the encoding's length.
    items: Few<u8, ONE_ITEM>,
    /// It is boxed to keep banks' requests small, since they have none.
    #[borsh(serialize_with = "crate::author_wire::serialize")]
    author: Option<Box<Author>>,
}

/// What a request carries besides its payments. It is worked out like `first_hold_step`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Bulk {
    annex_bytes: u32,
    /// See [`Request::message_bytes`].
    message_bytes: u32,
    /// Whether a transfer has an annex, or is of a kind from level 4.
    needs_level_4: bool,
    /// Whether a transfer is named by its date, or has a checked ID or terms.
    needs_level_6: bool,
    has_returns: bool,
    has_long_holds: bool,
    is_loaded: bool,
}

/// Checks a request's annexes, and adds up its sizes.
#[derive(Default)]
struct Sizes {
    bulk: Bulk,
    /// What counts toward [`MAX_REQUEST_BYTES`].
    counted: usize,
}

impl Sizes {
    #[inline]
    fn add(
        &mut self,
        index: usize,
        operation: &Operation,
        item: &[u8],
        annex: Annex,
    ) -> Result<(), Invalid> {
        let Operation::Transfer(transfer) = operation else {
            return match annex.size() {
                0 => Ok(()),
                _ => Err(Invalid("only a transfer has an annex".into())),
            };
        };
        if annex.size() > 0
            && let Some(flaw) = annex.flaw(&transfer.reference)
        {
            return Err(Invalid(format!("transfers[{index}].{flaw}")));
        }
        self.bulk.needs_level_4 |= annex.size() > 0 || crate::codec::is_level_4_transfer(item);
        self.bulk.needs_level_6 |=
            transfer.named_by_date || transfer.id_checked || transfer.terms != crate::Terms::NONE;
        self.bulk.is_loaded = transfer.loaded;
        self.bulk.has_returns |= matches!(transfer.kind, TransferKind::Return { .. });
        self.bulk.has_long_holds |= transfer.is_long_hold();
        let is_note = matches!(transfer.kind, TransferKind::Note);
        self.bulk.annex_bytes += annex.size() as u32;
        self.bulk.message_bytes +=
            (usize::from(is_note) * TRANSFER_BYTES + annex.attachment.len()) as u32;
        self.counted += TRANSFER_BYTES + transfer.reference.size() + annex.size();
        if self.counted > MAX_REQUEST_BYTES {
            return Err(Invalid(format!(
                "transfers may come to {MAX_REQUEST_BYTES} bytes, at {TRANSFER_BYTES} each plus their references and attachments; only the first {index} fit"
            )));
        }
        Ok(())
    }
}

/// Makes a [`Request`] an operation at a time, for a caller that has no list of them.
pub struct RequestBuilder {
    id: RequestId,
    count: usize,
    pushed: usize,
    first: Option<Operation>,
    sizes: Sizes,
    items: Vec<u8>,
}

impl RequestBuilder {
    /// Begins a request that will have `count` operations.
    #[inline]
    pub fn new(id: RequestId, count: usize) -> Result<Self, Invalid> {
        check_heading(id, count)?;
        Ok(Self {
            id,
            count,
            pushed: 0,
            first: None,
            sizes: Sizes::default(),
            items: Vec::with_capacity(count * USUAL_ITEM_SIZE),
        })
    }

    /// Validates the next operation by the API's rules, and encodes it.
    #[inline]
    pub fn push(&mut self, operation: &Operation, annex: Annex) -> Result<(), Invalid> {
        let index = self.pushed;
        let first = self.first.get_or_insert(*operation);
        check_item(self.id.caller, operation, first, index, self.count)?;
        let items = &mut self.items;
        if annex.size() > 0 {
            items.push(ANNEXED);
            annex.encode(items);
        }
        let start = items.len();
        items.push(0);
        operation.encode(items);
        items[start] = (items.len() - start - 1) as u8;
        self.pushed += 1;
        self.sizes.add(index, operation, &items[start + 1..], annex)
    }

    /// Returns the request. Panics unless it has all its operations.
    #[inline]
    pub fn finish(self) -> Request {
        assert_eq!(self.pushed, self.count);
        Request {
            id: self.id,
            count: self.count as u16,
            first_hold_step: first_hold_step(&self.items),
            bulk: self.sizes.bulk,
            items: self.items.into(),
            author: None,
        }
    }
}

impl Request {
    /// Validates a request by the API's rules, and encodes its operations.
    pub fn new(id: RequestId, operations: &[Operation]) -> Result<Self, Invalid> {
        Self::with_annexes(id, operations, [])
    }

    /// Like [`new`](Self::new), with an annex for each of the first operations.
    pub fn with_annexes<'a>(
        id: RequestId,
        operations: &[Operation],
        annexes: impl IntoIterator<Item = Annex<'a>>,
    ) -> Result<Self, Invalid> {
        let mut builder = RequestBuilder::new(id, operations.len())?;
        let mut annexes = annexes.into_iter().fuse();
        for operation in operations {
            builder.push(operation, annexes.next().unwrap_or(Annex::NONE))?;
        }
        Ok(builder.finish())
    }

    /// Records that the request was sent with a certificate that has no name, if it is the operator's.
    pub fn with_certificate(self, certificate: Option<CertificateSerial>) -> Self {
        let certificate = certificate.filter(|_| self.id.caller == Caller::Operator);
        Self {
            author: certificate.map(Author::unnamed).map(Box::new),
            ..self
        }
    }

    /// Records the author of an operator's request. Only the author's step is compared when a retry
    /// is matched with its original, so a retry may use another certificate.
    pub fn with_author(self, author: Author) -> Result<Self, Invalid> {
        let request = Self {
            author: Some(Box::new(author)),
            ..self
        };
        request.check_author()?;
        Ok(request)
    }

    /// Returns the request's author, if that was recorded.
    #[inline]
    pub fn author(&self) -> Option<&Author> {
        self.author.as_deref()
    }

    /// Whether the request proposes or approves.
    #[inline]
    pub fn step(&self) -> Step {
        self.author().map_or(Step::Alone, |it| it.step)
    }

    fn check_author(&self) -> Result<(), Invalid> {
        let flaw = match self.author() {
            None => return Ok(()),
            Some(_) if self.id.caller != Caller::Operator => {
                "a bank's request has no author".into()
            }
            Some(Author {
                step: Step::Alone, ..
            }) => return Ok(()),
            Some(_) if self.is_loaded() => "a loaded transfer cannot be proposed".into(),
            Some(Author { name: None, .. }) => "proposing and approving need a name".into(),
            Some(_) => match self.controls().position(|it| !it.needs_approval()) {
                Some(index) => format!(
                    "controls[{index}] needs no second person, so it cannot be proposed; apply it instead"
                ),
                None => return Ok(()),
            },
        };
        Err(Invalid(flaw))
    }

    /// The level that the request raises the ledger to, if it is a [`Control::RaiseLevel`].
    pub fn raises_level(&self) -> Option<Level> {
        if self.id.caller != Caller::Operator || self.count > 1 {
            return None;
        }
        self.operations().next()?.raises_level()
    }

    /// The lowest level at which the request may be logged.
    pub fn level(&self) -> Level {
        if self.bulk.needs_level_6 || self.bulk.is_loaded || self.bulk.has_long_holds {
            return Level::V6;
        }
        if self.bulk.needs_level_4 {
            return Level::V4;
        }
        let least = match self.author().and_then(|it| it.name) {
            Some(_) => Level::V4,
            None => Level::FIRST,
        };
        let level = |control: Control| match control.is_banks_own_mark(self.id.caller) {
            true => Level::V7,
            false => control.level(),
        };
        let levels = self.controls().map(level);
        levels.fold(least, Level::max)
    }

    /// Whether any of the request's transfers is a hold.
    pub fn has_holds(&self) -> bool {
        self.first_hold_step() == Some(crate::HoldStep::Place)
    }

    /// Whether the request opens a restored ledger.
    pub fn has_opening(&self) -> bool {
        self.controls().any(|it| matches!(it, Control::Open { .. }))
    }

    /// Whether the request's transfers are [loaded](Transfer::loaded). Either all are, or none.
    #[inline]
    pub fn is_loaded(&self) -> bool {
        self.bulk.is_loaded
    }

    /// Whether the request changes the loading phase.
    pub fn changes_loading(&self) -> bool {
        let is_change = |it| matches!(it, Control::BeginLoading { .. } | Control::EndLoading);
        self.id.caller == Caller::Operator && self.controls().any(is_change)
    }

    /// Whether any of the request's transfers is a [long hold](Transfer::is_long_hold).
    pub fn has_long_holds(&self) -> bool {
        self.bulk.has_long_holds
    }

    /// Whether the request has a return or a long hold, whose validity depends on the log's history.
    #[inline]
    pub fn needs_history(&self) -> bool {
        self.bulk.has_returns || self.bulk.has_long_holds
    }

    /// The earliest step of a hold that any of the request's transfers takes.
    pub fn first_hold_step(&self) -> Option<crate::HoldStep> {
        self.first_hold_step
    }

    /// Whether any of the request's operations is a [`Control::SetAccess`].
    pub fn sets_access(&self) -> bool {
        self.id.caller == Caller::Operator
            && self
                .controls()
                .any(|it| matches!(it, Control::SetAccess { .. }))
    }

    /// The certificates that the request denies by their serial numbers.
    pub fn denied_certificates(&self) -> impl Iterator<Item = CertificateSerial> {
        let controls = self
            .controls()
            .filter(|_| self.id.caller == Caller::Operator);
        controls.filter_map(|control| match control {
            Control::SetAccess {
                subject: crate::Subject::Certificate(serial),
                is_allowed: false,
            } => Some(serial),
            _ => None,
        })
    }

    /// The request's controls. For any other request, this decodes only the first operation.
    pub fn controls(&self) -> impl Iterator<Item = Control> {
        self.operations().map_while(|operation| match operation {
            Operation::Control(control) => Some(control),
            _ => None,
        })
    }

    /// Whether the request consists of transfers.
    pub fn has_transfers(&self) -> bool {
        matches!(self.operations().next(), Some(Operation::Transfer(_)))
    }

    /// Whether the request consists of controls.
    pub fn has_controls(&self) -> bool {
        matches!(self.operations().next(), Some(Operation::Control(_)))
    }

    /// Returns the request's ID.
    pub fn id(&self) -> RequestId {
        self.id
    }

    /// Returns the number of operations, each of which becomes one log entry.
    pub fn count(&self) -> usize {
        usize::from(self.count)
    }

    /// The total size in bytes of the request's encoded operations, including the annex and the
    /// length byte before each.
    pub fn size(&self) -> usize {
        self.items.len()
    }

    /// Starts bringing into the cache what cloning or dropping the request needs. Another core has
    /// usually touched that last.
    #[inline]
    pub fn prefetch_header(&self) {
        self.items.prefetch_header();
    }

    /// Starts bringing the operations' first bytes into the cache. Each item's place depends on the one
    /// before, so a walk over them would otherwise wait for one line at a time.
    #[inline]
    pub fn prefetch_items(&self) {
        self.items.prefetch_items(PREFETCHED_BYTES);
    }

    /// Each operation's encoding.
    pub fn items(&self) -> impl Iterator<Item = &[u8]> + Clone {
        self.annexed_items().map(|(item, _)| item)
    }

    /// Each operation's encoding, and its annex.
    #[inline]
    pub fn annexed_items(&self) -> impl Iterator<Item = (&[u8], Annex<'_>)> + Clone {
        let mut rest = &self.items[..];
        std::iter::from_fn(move || take_item(&mut rest))
    }

    /// Whether any transfer has an attachment or a long reference.
    #[inline]
    pub fn has_annexes(&self) -> bool {
        self.bulk.annex_bytes > 0
    }

    /// What the request counts toward [`Limit::AttachmentBytesPerSecond`](crate::Limit).
    #[inline]
    pub fn message_bytes(&self) -> usize {
        self.bulk.message_bytes as usize
    }

    /// The request's size for flow control, in transfers. Its annexes count as the transfers that
    /// would take as many bytes.
    #[inline]
    pub fn load(&self) -> usize {
        self.count() + (self.bulk.annex_bytes as usize).div_ceil(TRANSFER_BYTES)
    }

    /// Decodes the operations, in order.
    pub fn operations(&self) -> impl Iterator<Item = Operation> + Clone {
        self.items()
            .map(|item| Operation::decode(item).expect("a request is checked when it is made"))
    }

    fn check(&self) -> Result<Bulk, Invalid> {
        check_heading(self.id, self.count())?;
        let mut rest = &self.items[..];
        let mut first = None;
        let mut sizes = Sizes::default();
        for index in 0..self.count() {
            let (item, annex) = take_item(&mut rest).unwrap_or_default();
            let Some(operation) = Operation::decode(item) else {
                return Err(Invalid(format!("item {index} is not an operation")));
            };
            check_item(
                self.id.caller,
                &operation,
                first.get_or_insert(operation),
                index,
                self.count(),
            )?;
            sizes.add(index, &operation, item, annex)?;
        }
        if !rest.is_empty() {
            Err(Invalid("there are bytes after the last item".into()))
        } else {
            Ok(sizes.bulk)
        }
    }
}

/// Validates the request again, because a peer that forwards it is trusted no more than a client.
impl BorshDeserialize for Request {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (id, count, items): (_, _, Few<u8, ONE_ITEM>) =
            BorshDeserialize::deserialize_reader(reader)?;
        let mut request = Self {
            id,
            count,
            first_hold_step: first_hold_step(&items),
            bulk: Bulk::default(),
            items,
            author: crate::author_wire::deserialize(reader)?,
        };
        let malformed = |invalid| io::Error::new(io::ErrorKind::InvalidData, invalid);
        request.bulk = request.check().map_err(malformed)?;
        request.check_author().map_err(malformed)?;
        Ok(request)
    }
}

/// How many bytes of operations a request stores without allocating. This is enough for all but the
/// longest single transfers.
const ONE_ITEM: usize = 88;

/// The most bytes that [`Request::prefetch_items`] fetches. That is about 500 transfers.
const PREFETCHED_BYTES: usize = 32 << 10;

/// The bytes reserved for each operation when encoding. This fits a transfer with a short
/// reference, so that most requests allocate once.
const USUAL_ITEM_SIZE: usize = 64;

#[inline]
fn take_item<'a>(rest: &mut &'a [u8]) -> Option<(&'a [u8], Annex<'a>)> {
    let mut length = *rest.split_off_first()?;
    let mut annex = Annex::NONE;
    if length == ANNEXED {
        annex = Annex::take(rest)?;
        length = *rest.split_off_first()?;
    }
    Some((rest.split_off(..usize::from(length))?, annex))
}

fn first_hold_step(mut items: &[u8]) -> Option<crate::HoldStep> {
    let items = std::iter::from_fn(|| Some(take_item(&mut items)?.0));
    items.filter_map(crate::codec::hold_step).min()
}

fn check_heading(id: RequestId, count: usize) -> Result<(), Invalid> {
    if id.client.0 == 0 {
        Err(Invalid("client_id must be a UUID other than nil".into()))
    } else if id.number == 0 {
        Err(Invalid(
            "request_number must not be 0; number requests upward from 1".into(),
        ))
    } else if !(1..=MAX_ITEMS).contains(&count) {
        Err(Invalid(format!(
            "a request must have from 1 to {MAX_ITEMS} accounts or transfers, not {count}"
        )))
    } else {
        Ok(())
    }
}

#[inline]
fn check_item(
    caller: Caller,
    operation: &Operation,
    first: &Operation,
    index: usize,
    count: usize,
) -> Result<(), Invalid> {
    let flaw = match (first, operation) {
        (Operation::Account(_), Operation::Transfer(_))
        | (Operation::Transfer(_), Operation::Account(_)) => {
            return Err(Invalid(
                "a request must have accounts or transfers, not both".into(),
            ));
        }
        _ if std::mem::discriminant(first) != std::mem::discriminant(operation) => {
            return Err(Invalid(
                "a request with controls must have nothing else".into(),
            ));
        }
        (
            _,
            Operation::Transfer(Transfer {
                kind: TransferKind::Expire { .. },
                ..
            }),
        ) => Some(
            "kind must not be TRANSFER_KIND_EXPIRE, which only the cluster logs; void the hold instead",
        ),
        (Operation::Transfer(first), Operation::Transfer(it)) if first.loaded != it.loaded => {
            Some("loaded must be set on all of a request's transfers, or on none")
        }
        (_, Operation::Transfer(Transfer { loaded: true, .. })) if caller != Caller::Operator => {
            Some("loaded must be set only by the operator")
        }
        (_, Operation::Transfer(Transfer { linked: true, .. })) if index + 1 == count => {
            Some("linked must not be set on the last transfer, which has no next one to chain to")
        }
        (_, Operation::Control(control)) if control.is_cluster_written() => {
            Some("kind must not be one that only the cluster logs")
        }
        // Reject a bank's request to raise the level, instead of logging and refusing it. A replica
        // stops at any logged request for a level that it does not implement, even a refused one,
        // so a bank could otherwise stop the cluster.
        (_, Operation::Control(Control::RaiseLevel(_)))
            if count > 1 || caller != Caller::Operator =>
        {
            Some("raise_level must be sent by the operator, as the only control of its request")
        }
        _ => operation.flaw(),
    };
    let list = match operation {
        Operation::Account(_) => "accounts",
        Operation::Transfer(_) => "transfers",
        Operation::Control(_) => "controls",
    };
    flaw.map_or(Ok(()), |flaw| {
        Err(Invalid(format!("{list}[{index}].{flaw}")))
    })
}
