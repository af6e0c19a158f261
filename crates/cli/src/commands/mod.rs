//! The subcommands, one per module. Each command's help text is the doc comment on its `Args`.

mod access;
mod account;
mod approval;
mod archive;
mod bank;
mod bench;
mod certs;
mod check_upgrade;
mod compare;
mod completions;
mod controls;
mod coverage;
mod cycle;
mod cycle_export;
mod cycle_settle;
mod demo;
mod dev;
mod early_ids;
mod end_wait;
mod export;
mod find;
mod format;
mod found;
mod hand_over;
mod hold;
mod holds;
mod import;
mod init;
mod inspect;
mod level;
mod limits;
mod load;
mod log;
mod lookup;
mod member;
mod new_id;
mod note;
mod open;
mod pay;
mod position_at;
mod post;
mod receipt;
mod reconcile;
mod recover;
mod restore;
mod return_payment;
mod scrub;
mod seal;
mod simulate;
mod spelling;
mod start;
mod statement;
mod status;
mod verify;
mod void;

use crate::error::Result;

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Args),
    Dev(dev::Args),
    Account(account::Args),
    Pay(pay::Args),
    Hold(hold::Args),
    Post(post::Args),
    Void(void::Args),
    Return(return_payment::Args),
    Lookup(lookup::Args),
    Note(note::Args),
    NewId(new_id::Args),
    Receipt(receipt::Args),
    Holds(holds::Args),
    Statement(statement::Args),
    Log(log::Args),
    Find(find::Args),
    PositionAt(position_at::Args),
    Import(import::Args),
    Load(load::Args),
    Reconcile(reconcile::Args),
    Bank(bank::Args),
    Cycle(cycle::Args),
    Export(export::Args),
    Limits(limits::Args),
    Init(init::Args),
    Found(found::Args),
    Certs(certs::Args),
    Access(access::Args),
    Approval(approval::Args),
    Format(format::Args),
    Start(start::Args),
    Status(status::Args),
    Anchor(end_wait::Anchor),
    AcceptLog(end_wait::AcceptLog),
    AcceptTime(end_wait::AcceptTime),
    Member(member::Args),
    HandOver(hand_over::Args),
    CheckUpgrade(check_upgrade::Args),
    Level(level::Args),
    Scrub(scrub::Args),
    Verify(verify::Args),
    Inspect(inspect::Args),
    Seal(seal::Args),
    Recover(recover::Args),
    Archive(archive::Args),
    Compare(compare::Args),
    Restore(restore::Args),
    Open(open::Args),
    Bench(bench::Args),
    Simulate(simulate::Args),
    Completions(completions::Args),
}

impl Command {
    /// Runs the command to its end.
    pub fn run(self) -> Result {
        match self {
            Self::Demo(args) => block_on(demo::run(args)),
            Self::Dev(args) => block_on(dev::run(args)),
            Self::Account(args) => block_on(account::run(args)),
            Self::Pay(args) => block_on(pay::run(args)),
            Self::Hold(args) => block_on(hold::run(args)),
            Self::Post(args) => block_on(post::run(args)),
            Self::Void(args) => block_on(void::run(args)),
            Self::Return(args) => block_on(return_payment::run(args)),
            Self::Note(args) => block_on(note::run(args)),
            Self::NewId(args) => new_id::run(args),
            Self::Lookup(args) => block_on(lookup::run(args)),
            Self::Receipt(args) => block_on(receipt::run(args)),
            Self::Holds(args) => block_on(holds::run(args)),
            Self::Statement(args) => block_on(statement::run(args)),
            Self::Log(args) => block_on(log::run(args)),
            Self::Find(args) => block_on(find::run(args)),
            Self::PositionAt(args) => block_on(position_at::run(args)),
            Self::Import(args) => block_on(import::run(args)),
            Self::Load(args) => block_on(load::run(args)),
            Self::Reconcile(args) => block_on(reconcile::run(args)),
            Self::Bank(args) => block_on(bank::run(args)),
            Self::Cycle(args) => block_on(cycle::run(args)),
            Self::Export(args) => export::run(args),
            Self::Limits(args) => block_on(limits::run(args)),
            Self::Access(args) => block_on(access::run(args)),
            Self::Approval(args) => block_on(approval::run(args)),
            Self::Init(args) => init::run(args),
            Self::Found(args) => block_on(found::run(args)),
            Self::Certs(args) => certs::run(args),
            Self::Format(args) => format::run(args),
            Self::Start(args) => block_on(start::run(args)),
            Self::Status(args) => block_on(status::run(args)),
            Self::Anchor(args) => block_on(end_wait::anchor(args)),
            Self::AcceptTime(args) => block_on(end_wait::accept_time(args)),
            Self::AcceptLog(args) => block_on(end_wait::accept_log(args)),
            Self::Member(args) => block_on(member::run(args)),
            Self::HandOver(args) => block_on(hand_over::run(args)),
            Self::CheckUpgrade(args) => block_on(check_upgrade::run(args)),
            Self::Level(args) => block_on(level::run(args)),
            Self::Scrub(args) => block_on(scrub::run(args)),
            Self::Verify(args) => verify::run(args),
            Self::Inspect(args) => inspect::run(args),
            Self::Seal(args) => seal::run(args),
            Self::Recover(args) => recover::run(args),
            Self::Archive(args) => block_on(archive::run(args)),
            Self::Compare(args) => compare::run(args),
            Self::Restore(args) => restore::run(args),
            Self::Open(args) => block_on(open::run(args)),
            Self::Bench(args) => block_on(bench::run(args)),
            Self::Simulate(args) => simulate::run(args),
            Self::Completions(args) => completions::run(args),
        }
    }
}

/// Runs an asynchronous command on a single-threaded runtime.
fn block_on(command: impl Future<Output = Result>) -> Result {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        // Keep the threads for blocking calls. Tokio panics if it has none and cannot start one, and
        // a replica makes such a call whenever it first catches up.
        .thread_name("wait-main")
        .thread_keep_alive(std::time::Duration::from_secs(u32::MAX.into()))
        .build()?;
    let result = runtime.block_on(command);
    // Do not wait for blocking tasks, so that a hung DNS look-up cannot outlast the command's
    // deadline.
    runtime.shutdown_background();
    result
}
