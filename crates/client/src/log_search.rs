//! Searching the log for transfers by their accounts, references and amounts.

use mendlog_api as api;
use serde::Serialize;

use crate::link::Failure;
use crate::transfer::nanos_since_1970;
use crate::{AccountId, Client, Entry, MAX_ITEMS, Period, Result};

/// What [`Client::search_log`] looks for, and where. A transfer must pass every test that is set.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogSearch {
    /// Its debit or its credit account.
    pub account: Option<AccountId>,
    /// Its whole reference, unless this is empty.
    pub reference: String,
    /// A part of its reference, in which the case of ASCII letters does not matter.
    pub reference_contains: String,
    /// Its least amount.
    pub min_amount: u64,
    /// Its greatest amount.
    pub max_amount: Option<u64>,
    /// Whether it must have been accepted.
    pub accepted_only: bool,
    /// When it was logged.
    pub period: Period,
    /// The search starts after this position.
    pub after_position: u64,
    /// It goes no further than this position.
    pub last_position: Option<u64>,
    /// The most entries in a page, at most 1,000. 0 means 100.
    pub limit: u32,
}

/// One page of a search.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SearchPage {
    /// The entries that were found, in the order of the log. There may be none, although the search is not over.
    pub entries: Vec<Entry>,
    /// How far the log has been searched.
    pub through_position: u64,
    /// The end of the search's range, or of the log if that is earlier.
    pub last_position: u64,
    /// If this changes between pages, the ledger has been restored, and the search must begin again.
    pub incarnation: u64,
}

impl LogSearch {
    /// The search for what follows `page`, or `None` if that was the last.
    pub fn after(&self, page: &SearchPage) -> Option<Self> {
        (page.through_position < page.last_position).then(|| Self {
            after_position: page.through_position,
            last_position: Some(page.last_position),
            ..self.clone()
        })
    }
}

impl Client {
    /// Reads one page of the transfers that match `search`. A bank finds only those in its feed.
    ///
    /// ```no_run
    /// # async fn example(client: mendlog_client::Client) -> mendlog_client::Result<()> {
    /// let reference = "Invoice 88".into();
    /// let mut next = Some(mendlog_client::LogSearch { reference, ..Default::default() });
    /// while let Some(search) = next {
    ///     let page = client.search_log(&search).await?;
    ///     page.entries.iter().for_each(|entry| println!("{}", entry.position));
    ///     next = search.after(&page);
    /// }
    /// # Ok(()) }
    /// ```
    pub async fn search_log(&self, search: &LogSearch) -> Result<SearchPage> {
        self.read(MAX_ITEMS, |services| async move {
            let request = api::SearchLogRequest {
                account: search.account.map_or(0, |it| it.0),
                reference: search.reference.clone(),
                reference_contains: search.reference_contains.clone(),
                min_amount: search.min_amount,
                max_amount: search.max_amount,
                accepted_only: search.accepted_only,
                since: search.period.since.map(nanos_since_1970),
                until: search.period.until.map(nanos_since_1970),
                after_position: search.after_position,
                // This spares the replica from making a first page that a search without the times could follow.
                last_position: search.last_position.or(Some(i64::MAX as u64)),
                limit: search.limit,
                ..Default::default()
            };
            let answer = services.ledger.search_log(request).await?;
            let wire = answer.view();
            Ok(SearchPage {
                entries: Entry::all_from_wire(&wire.entries).ok_or_else(Failure::bad_answer)?,
                through_position: wire.through_position,
                last_position: wire.last_position,
                incarnation: wire.incarnation,
            })
        })
        .await
    }
}
