//! A patch of holds: the positions of those that have closed, and then those that have opened.
//! Both lists are in order of the position that opened the hold.

use mendlog_base::{Position, Timestamp, varint};

use super::super::stored_hold::{Placement, StoredHold};
use crate::BadSnapshot;
use crate::chunks::require;
use crate::codec::{take_transfer_id, take_u32};

/// A part of holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HoldPart {
    /// Its holds were opened from this position up to the next part's.
    pub first: Position,
    /// How many of them are open.
    pub open: u32,
    /// What a checkpoint adds to it, which may be nothing.
    pub patch: Vec<u8>,
}

/// Gives each of `parts` its patch, and adds parts as needed. A part takes new holds until it has
/// `size` open ones.
pub(super) fn distribute(
    parts: &mut Vec<HoldPart>,
    mut closed: &[Position],
    mut opened: &[StoredHold],
    size: u32,
) {
    for (nth, part) in parts.iter_mut().rev().enumerate() {
        let start = closed.partition_point(|&it| it < part.first);
        let closed = closed.split_off(start..).expect("within the slice");
        let left = part.open.checked_sub(closed.len() as u32);
        part.open = left.expect("only an open hold is closed");
        let room = if nth == 0 && part.open > 0 {
            size.saturating_sub(part.open)
        } else {
            0
        };
        let count = opened.len().min(room as usize);
        let opened = opened.split_off(..count).expect("within the slice");
        part.open += count as u32;
        if closed.len() + opened.len() > 0 {
            part.patch = patch(closed, opened);
        }
    }
    assert!(closed.is_empty(), "a hold closed that no part has");
    parts.extend(opened.chunks(size as usize).map(|holds| HoldPart {
        first: holds[0].position,
        open: holds.len() as u32,
        patch: patch(&[], holds),
    }));
}

/// Takes the holds that are in both lists out of both. The lists must be in order.
pub(super) fn cancel(opened: &mut Vec<StoredHold>, closed: &mut Vec<Position>) {
    let mut left = std::mem::take(closed).into_iter().peekable();
    opened.retain(|hold| {
        closed.extend(std::iter::from_fn(|| {
            left.next_if(|&it| it < hold.position)
        }));
        left.next_if_eq(&hold.position).is_none()
    });
    closed.extend(left);
}

/// Merges the patches of a part of holds into one.
pub fn merge_holds(patches: &[u8]) -> Result<Vec<u8>, BadSnapshot> {
    Ok(patch(&[], &open_holds(patches)?))
}

/// The holds that some patches leave open.
pub(super) fn open_holds(mut patches: &[u8]) -> Result<Vec<StoredHold>, BadSnapshot> {
    let mut closed = Vec::new();
    let mut opened = Vec::new();
    while !patches.is_empty() {
        take_patch(&mut patches, &mut closed, &mut opened).ok_or(BadSnapshot::UNREADABLE)?;
    }
    let is_in_order = opened.is_sorted_by(|a, b| a.position < b.position);
    require(is_in_order, "the holds are out of order")?;
    closed.sort_unstable();
    cancel(&mut opened, &mut closed);
    require(closed.is_empty(), "a hold closes that is not open")?;
    Ok(opened)
}

fn patch(closed: &[Position], opened: &[StoredHold]) -> Vec<u8> {
    let mut patch = Vec::new();
    let out = &mut patch;
    varint::put(out, closed.len() as u64);
    let mut last = Position(0);
    for &position in closed {
        varint::put(out, position - std::mem::replace(&mut last, position));
    }
    varint::put(out, opened.len() as u64);
    let mut last = (Position(0), Timestamp(0));
    for hold in opened {
        varint::put(out, hold.position - last.0);
        varint::put_signed(out, hold.deadline.0.wrapping_sub(last.1.0).cast_signed());
        hold.placement.put(out);
        out.extend_from_slice(&hold.id.0.to_be_bytes());
        varint::put(out, hold.debit.into());
        varint::put(out, hold.credit.into());
        varint::put(out, hold.amount);
        last = (hold.position, hold.deadline);
    }
    patch
}

fn take_patch(
    bytes: &mut &[u8],
    closed: &mut Vec<Position>,
    opened: &mut Vec<StoredHold>,
) -> Option<()> {
    let mut position: u64 = 0;
    for _ in 0..take_u32(bytes)? {
        position = position.checked_add(varint::take(bytes)?)?;
        closed.push(Position(position));
    }
    let mut position: u64 = 0;
    let mut deadline: u64 = 0;
    for _ in 0..take_u32(bytes)? {
        position = position.checked_add(varint::take(bytes)?)?;
        deadline = deadline.wrapping_add_signed(varint::take_signed(bytes)?);
        opened.push(StoredHold {
            position: Position(position),
            deadline: Timestamp(deadline),
            placement: Placement::take(bytes)?,
            id: take_transfer_id(bytes)?,
            debit: take_u32(bytes)?,
            credit: take_u32(bytes)?,
            amount: varint::take(bytes)?,
        });
    }
    Some(())
}
