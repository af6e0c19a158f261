//! The commands, one to a file. A command's help is the doc comment on its `Args`.

mod completions;

use crate::error::Result;

#[derive(clap::Subcommand)]
pub enum Command {
    Completions(completions::Args),
}

impl Command {
    pub fn run(self) -> Result {
        match self {
            Self::Completions(args) => completions::run(args),
        }
    }
}

/// Runs a command that talks to a cluster. One thread is plenty for that.
#[allow(dead_code)]
fn block_on(command: impl Future<Output = Result>) -> Result {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
