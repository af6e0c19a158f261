//! Follows a payment by the ID that its payer gave it: why its hold is not open, what a return of it
//! needs, and its returns.

use std::time::{Duration, UNIX_EPOCH};

use mendlog_api as api;
use uuid::Uuid;

use crate::client::find::Scope;
use crate::link::Failure;
use crate::{
    Client, Entry, Error, HoldState, NotOpen, Outcome, Result, Returnable, Sender, Transfer,
    TransferKind,
};

/// The most returns that one call lists.
const RETURNS_PER_PAGE: u32 = 100;

impl Transfer {
    /// Whether this is a post whose hold may still be paid, if the post is not accepted. `why_not_open` is what
    /// [`Client::why_not_open`] has found, if anything.
    pub fn may_leave_hold_open(&self, why_not_open: Option<NotOpen>) -> bool {
        matches!(self.kind, TransferKind::Post { .. })
            && why_not_open.is_none_or(|it| it == NotOpen::NeverPlaced)
    }
}

impl Client {
    /// Finds out why the post or void `closing`, which was logged at `position`, got
    /// [`Outcome::HoldNotOpen`]. [`pay`](Self::pay) does this by itself. The answer is `None` if the
    /// hold may be older than the ID window, or if only its own chain had closed it, and was undone.
    pub async fn why_not_open(&self, closing: &Transfer, position: u64) -> Result<Option<NotOpen>> {
        let Some(id) = closing.kind.hold_id() else {
            return Err(Error::Invalid("only a post or a void names a hold".into()));
        };
        let is_its_hold = |entry: &&Entry| {
            entry.position < position
                && entry.outcome == Some(Outcome::Accepted)
                && entry.transfer().is_some_and(|it| {
                    matches!(it.kind, TransferKind::Hold { .. })
                        && (it.debit, it.credit) == (closing.debit, closing.credit)
                })
        };
        // A plain look-up gives only the caller's own entry if it has one. A search by time gives
        // every sender's.
        let window_start = self
            .look_up(None, Scope::WINDOW, &[id])
            .await?
            .found
            .window_start;
        let whole_window = Scope::During(Some(window_start + 1), None);
        let found = self.look_up(None, whole_window, &[id]).await?.found;
        let Some(placed) = found
            .entries
            .iter()
            .filter(is_its_hold)
            .map(|it| it.position)
            .max()
        else {
            return Ok((window_start == 0).then_some(NotOpen::NeverPlaced));
        };
        let Some(hold) = self.hold(placed).await? else {
            return Ok(None);
        };
        let was_closed = hold.closed_by.is_some_and(|it| it.position < position);
        Ok(
            match if was_closed {
                hold.state
            } else {
                HoldState::Open
            } {
                HoldState::Posted => Some(NotOpen::Posted),
                HoldState::Voided => Some(NotOpen::Voided),
                HoldState::Expired => Some(NotOpen::Expired),
                HoldState::Open => {
                    let last_moment =
                        UNIX_EPOCH + Duration::from_nanos(hold.deadline.saturating_sub(1));
                    let was_late = self.position_so_far(last_moment).await?.0 < position;
                    was_late.then_some(NotOpen::Expired)
                }
            },
        )
    }

    /// Like [`returnable`](Self::returnable), for the payment of any age that `sender` made under
    /// `id`. For a payment in two steps, give the hold's ID and sender.
    pub async fn returnable_by_id(&self, sender: Sender, id: Uuid) -> Result<Returnable> {
        let entries = self.accepted_uses(sender, id).await?;
        match &entries[..] {
            [entry] => self.returnable(entry.position).await,
            [] => Err(Error::NotFound(format!(
                "that sender has made no payment {id}"
            ))),
            _ => Err(Error::Precondition(format!(
                "that sender has used the ID {id} more than once, so name the payment by its position"
            ).into())),
        }
    }

    /// Reads the accepted returns of the payment at a position, oldest first. It fails as
    /// [`returnable`](Self::returnable) does. None is found if the first was logged below level 4.
    pub async fn returns(&self, payment_position: u64) -> Result<Vec<Entry>> {
        let mut returns = Vec::<Entry>::new();
        let mut after_returned = 0;
        loop {
            let page = self
                .read(RETURNS_PER_PAGE as usize, |services| async move {
                    let request = api::GetReturnableRequest {
                        payment_position,
                        list_returns: RETURNS_PER_PAGE,
                        after_returned,
                        ..Default::default()
                    };
                    let answer = services.ledger.get_returnable(request).await?;
                    Entry::all_from_wire(&answer.view().returns).ok_or_else(Failure::bad_answer)
                })
                .await?;
            after_returned += page
                .iter()
                .filter_map(Entry::transfer)
                .map(|it| it.amount)
                .sum::<u64>();
            let is_last = page.len() < RETURNS_PER_PAGE as usize;
            returns.extend(page);
            if is_last {
                return Ok(returns);
            }
        }
    }
}
