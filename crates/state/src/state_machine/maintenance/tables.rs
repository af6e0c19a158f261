//! Writes account tables and client tables.

use std::sync::Arc;

use mendlog_store::{Table, TableName};

use super::super::account_table;
use super::{Maintainer, Maintenance, MaintenanceKind, MaintenanceTask};
use crate::client_table::Flush;

/// Which account tables and client tables are written, or being written.
pub(super) struct TableWork {
    /// The account tables that are on disk.
    pub account_tables: Vec<Table>,
    /// How many account tables the ledger has enough accounts to fill, written or not.
    pub account_tables_full: u32,
    /// Whether the next account table is being written.
    writing_account_table: bool,
    /// Whether the next client table is being written.
    is_writing_clients: bool,
}

impl TableWork {
    /// Starts from a checkpoint that lists these account tables.
    pub fn after(account_tables: Vec<Table>) -> Self {
        Self {
            account_tables_full: account_tables.len() as u32,
            account_tables,
            writing_account_table: false,
            is_writing_clients: false,
        }
    }

    /// Whether more than one account table is waiting to be written.
    pub fn is_overdue(&self) -> bool {
        self.account_tables.len() + 1 < self.account_tables_full as usize
    }
}

impl Maintainer {
    /// Returns a task that rewrites a lost account table from the accounts in memory, or `None` if
    /// no such table has been written.
    pub fn write_again(&self, account_table: TableName) -> Option<MaintenanceTask> {
        let is_written = self
            .shared
            .maintenance
            .lock()
            .tables
            .account_tables
            .iter()
            .any(|it| it.name == account_table);
        is_written.then(|| {
            self.task(
                MaintenanceKind::AccountTable,
                account_table::write(&self.shared, account_table.first),
                |_, _| None,
            )
        })
    }

    pub(super) fn account_table_task(
        &self,
        maintenance: &mut Maintenance,
    ) -> Option<MaintenanceTask> {
        let number = maintenance.tables.account_tables.len() as u32;
        if number >= maintenance.tables.account_tables_full
            || std::mem::replace(&mut maintenance.tables.writing_account_table, true)
        {
            return None;
        }
        Some(self.task(
            MaintenanceKind::AccountTable,
            account_table::write(&self.shared, number),
            |maintainer, account_table| {
                let mut maintenance = maintainer.shared.maintenance.lock();
                maintenance.tables.account_tables.push(account_table);
                maintenance.tables.writing_account_table = false;
                None
            },
        ))
    }

    /// Returns the task that writes the next client table. Only one runs at a time, since each
    /// table may be an input of the next.
    pub(super) fn client_table_task(
        &self,
        maintenance: &mut Maintenance,
    ) -> Option<MaintenanceTask> {
        if maintenance.tables.is_writing_clients {
            return None;
        }
        let writing = maintenance.catalog.clients.write_next(&self.shared.store)?;
        maintenance.tables.is_writing_clients = true;
        let install = |maintainer: &Self, table| {
            let mut maintenance = maintainer.shared.maintenance.lock();
            maintenance.tables.is_writing_clients = false;
            maintenance.revise_catalog(|catalog| catalog.clients.install(table));
            maintenance.note_client_tables();
            None
        };
        Some(self.task(MaintenanceKind::ClientTable, writing, install))
    }
}

impl Maintenance {
    /// Records how many account tables the ledger has enough accounts to fill.
    pub fn note_full_account_tables(&mut self, count: u32) {
        self.tables.account_tables_full = count;
    }

    /// Queues the rows from a flush of the in-memory client table, to be written to disk.
    pub fn add_client_flush(&mut self, flush: Flush) {
        self.revise_catalog(|catalog| catalog.clients.pending.push_back(Arc::new(flush)));
    }
}
