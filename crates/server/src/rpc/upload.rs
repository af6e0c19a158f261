//! Charges a call's body to the quota as it arrives.
//!
//! The RPC library gathers a whole request before any of our code sees it. Unmetered, one connection could
//! begin a thousand of the largest, finish none, and hold gigabytes.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;

use super::back_room::BULKY_BYTES;
use super::quota::{Charge, FREE_BYTES, MemoryQuota};

/// What one body has been charged. It is given back when the last clone goes.
#[derive(Clone, Default)]
pub struct Meter(Arc<Mutex<Reading>>);

#[derive(Default)]
struct Reading {
    arrived: usize,
    paid: usize,
    charges: Vec<Charge>,
    overdrawn: bool,
    bulky: bool,
}

pub struct Upload<B> {
    body: B,
    quota: Arc<MemoryQuota>,
    meter: Meter,
}

impl Meter {
    pub fn watch<B>(&self, body: B, quota: Arc<MemoryQuota>) -> Upload<B> {
        Upload { body, quota, meter: self.clone() }
    }

    /// Whether the body was cut short for want of room.
    pub fn is_overdrawn(&self) -> bool {
        self.0.lock().overdrawn
    }

    pub fn is_bulky(&self) -> bool {
        self.0.lock().bulky
    }

    /// For a small call that will have a large answer.
    pub fn expect_bulk(&self) {
        self.0.lock().bulky = true;
    }

    /// True once, when so much has arrived that the call is bulky.
    fn turns_bulky(&self) -> bool {
        let mut reading = self.0.lock();
        reading.arrived > BULKY_BYTES && !std::mem::replace(&mut reading.bulky, true)
    }

    /// For a stream: a message has been handed over, so its bytes are no longer held.
    pub fn reset(&self) {
        *self.0.lock() = Reading::default();
    }

    fn count(&self, bytes: usize, quota: &Arc<MemoryQuota>) -> io::Result<()> {
        let mut reading = self.0.lock();
        reading.arrived += bytes;
        if reading.arrived > FREE_BYTES.max(reading.paid) {
            // At least doubling, so that a large body is never paid for out of the small calls' share.
            let more = (reading.arrived - reading.paid).max(reading.paid);
            let Some(charge) = quota.charge(more) else {
                reading.overdrawn = true;
                return Err(io::ErrorKind::OutOfMemory.into());
            };
            reading.paid += more;
            reading.charges.push(charge);
        }
        Ok(())
    }
}

impl<B> Body for Upload<B>
where
    B: Body<Data = Bytes, Error: std::error::Error + Send + Sync + 'static> + Unpin,
{
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        if self.meter.turns_bulky() {
            // A call can change threads only while it is paused, and all of its body may be here already.
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        Poll::Ready(frame.map(|frame| {
            let frame = frame.map_err(io::Error::other)?;
            self.meter.count(frame.data_ref().map_or(0, Bytes::len), &self.quota)?;
            Ok(frame)
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use http_body_util::{BodyExt, Full};

    use super::*;

    #[test]
    fn bodies_that_are_held_use_up_the_ration_until_they_are_let_go() {
        let (quota, large) = (MemoryQuota::alone(), Bytes::from(vec![0; 4 << 20]));
        let upload = |body: Bytes| {
            let meter = Meter::default();
            let arrived = block_on(meter.watch(Full::new(body), quota.clone()).collect()).is_ok();
            assert_eq!(meter.is_overdrawn(), !arrived);
            arrived.then_some(meter)
        };

        let held: Vec<_> = (0..100).map_while(|_| upload(large.clone())).collect();
        assert_eq!(held.len(), 12);
        assert!(upload(large.slice(..2 * FREE_BYTES)).is_some());

        held[0].reset();
        assert!(upload(large).is_some());
    }
}
