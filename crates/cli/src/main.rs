//! The `mendlog` binary: it runs replicas, maintains their disks, and is a command-line client of
//! the ledger.
//!
//! Each command is a module under [`commands`], with an `Args` for its flags and a `run` that
//! returns [`error::Result`]. This file only parses the command line, and turns the result into an
//! exit code.

mod allocator;
mod archive;
mod attachment;
mod commands;
mod connect;
mod data;
mod denials_file;
mod error;
mod founders;
mod founding_file;
mod local;
mod logging;
mod once;
mod output;
mod own_archive;
mod own_machine;
mod payment;
mod proposing;
#[cfg(test)]
mod reference;
mod refusals;
mod settings;
mod signals;
mod spare_backups;
mod spreadsheet;
mod state_directory;
mod times;
mod tuning;
mod watermark_file;

use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, getrlimit, setrlimit};

/// The package's version and the commit that it was built from, as `build.rs` finds them.
const VERSION: &str = env!("MENDLOG_VERSION");

/// A replicated ledger that keeps every committed entry, even when disks quietly lie.
#[derive(Parser)]
#[command(name = "mendlog", version = VERSION, max_term_width = 110, after_help = error::EXIT_CODES)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    abort_on_panic();
    allocator::configure();
    raise_open_file_limit();
    signals::ignore_file_size_limit();
    let cli = settings::parse::<Cli>();
    match cli.and_then(|cli| times::check_clock().and_then(|()| cli.command.run())) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => error.report(),
    }
}

/// Raises the soft limit on open files to the hard limit. The usual 1,024 is too few for a command
/// that opens several directories. If this fails, whatever needs more descriptors reports it.
fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    _ = setrlimit(Resource::Nofile, limit);
}

/// Makes a panic on any thread abort the process. A replica is designed to survive a crash, but not
/// to run with one thread missing.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        // The report blocks if standard error is a pipe that nobody reads.
        signals::end_process_soon();
        report(panic);
        std::process::abort();
    }));
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;
    use std::os::unix::process::ExitStatusExt;
    use std::process::{Command, Stdio};
    use std::time::Duration;
    use std::{env, thread};

    use clap::CommandFactory;

    #[test]
    fn a_panic_ends_the_process_although_nobody_reads_standard_error() {
        const NAME: &str = "tests::a_panic_ends_the_process_although_nobody_reads_standard_error";
        const IS_CHILD: &str = "TEST_PANICKING_CHILD";
        if env::var_os(IS_CHILD).is_some() {
            super::abort_on_panic();
            thread::spawn(|| panic!("a thread has failed"));
            thread::sleep(Duration::from_secs(60));
            std::process::exit(0);
        }
        let (_unread, mut full) = UnixStream::pair().unwrap();
        full.set_nonblocking(true).unwrap();
        while full.write(&[0; 64]).is_ok() {}
        full.set_nonblocking(false).unwrap();

        let ended = Command::new(env::current_exe().unwrap())
            .args([NAME, "--exact", "--nocapture"])
            .env(IS_CHILD, "1")
            .stdout(Stdio::null())
            .stderr(std::os::fd::OwnedFd::from(full))
            .status()
            .unwrap();
        assert_eq!(ended.signal(), Some(libc::SIGALRM), "{ended}");
    }

    #[test]
    fn a_panic_ends_a_process_that_was_started_with_the_alarm_blocked() {
        // A child inherits the mask of the thread that starts it.
        let with_alarm_blocked = || {
            // SAFETY: the set is valid when zeroed, and only this thread's mask changes.
            unsafe {
                let mut alarm: libc::sigset_t = std::mem::zeroed();
                libc::sigaddset(&mut alarm, libc::SIGALRM);
                libc::pthread_sigmask(libc::SIG_BLOCK, &alarm, std::ptr::null_mut());
            }
            a_panic_ends_the_process_although_nobody_reads_standard_error();
        };
        thread::spawn(with_alarm_blocked).join().unwrap();
    }

    #[test]
    fn the_flags_of_every_command_are_consistent() {
        crate::settings::complete(super::Cli::command()).debug_assert();
    }
}
