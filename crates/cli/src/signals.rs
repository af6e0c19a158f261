//! Handles the signals that ask a command to stop.

use tokio::signal::unix::{SignalKind, signal};

/// Starts catching SIGTERM and SIGINT. The returned future completes at the first of them.
pub fn stop() -> std::io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
