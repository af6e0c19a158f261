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

/// Ends the process in a second, whatever its threads are then waiting for. Later
/// calls do not put that off.
pub fn end_process_soon() {
    static ALARM: std::sync::Once = std::sync::Once::new();
    // SAFETY: both structures are valid when zeroed, and the handler makes only calls that are
    // allowed in one.
    ALARM.call_once(|| unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_alarm as extern "C" fn(libc::c_int) as libc::sighandler_t;
        action.sa_flags = libc::SA_RESETHAND | libc::SA_NODEFER;
        libc::sigaction(libc::SIGALRM, &action, std::ptr::null_mut());
        // The process may have been started with the signal blocked.
        let mut alarm: libc::sigset_t = std::mem::zeroed();
        libc::sigaddset(&mut alarm, libc::SIGALRM);
        libc::pthread_sigmask(libc::SIG_UNBLOCK, &alarm, std::ptr::null_mut());
        libc::alarm(1);
    });
}

/// Dies of the signal. The first process of a container cannot, and exits instead.
extern "C" fn on_alarm(signal: libc::c_int) {
    // SAFETY: both calls are allowed in a signal's handler.
    unsafe {
        libc::raise(signal);
        libc::_exit(128 + signal);
    }
}
