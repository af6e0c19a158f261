//! Handles the signals that stop a command.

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

/// Makes a write beyond the limit on a file's size (`ulimit -f`) fail like any other, instead of
/// killing the process.
pub fn ignore_file_size_limit() {
    // SAFETY: this installs no handler, so it runs no code of ours in a signal's context.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
}

/// Has the kernel kill the process in a second, whatever its threads are then waiting for. Later
/// calls do not put that off.
pub fn end_process_soon() {
    static ALARM: std::sync::Once = std::sync::Once::new();
    // SAFETY: neither call takes a pointer or installs a handler.
    ALARM.call_once(|| unsafe {
        libc::signal(libc::SIGALRM, libc::SIG_DFL);
        libc::alarm(1);
    });
}
