//! The handlers of the API's `LedgerService`. Each decodes its request, calls the replica through
//! the [`Dispatcher`], and encodes the reply.

#![allow(
    refining_impl_trait,
    reason = "naming the messages is clearer than the generated bounds"
)]

use std::sync::Arc;

use connectrpc::{
    ConnectError, InboundStream, PreEncoded, RequestContext, Response, ServiceRequest,
    ServiceResult, ServiceStream,
};
use futures::StreamExt;
use mendlog_api as api;
use mendlog_base::{Hash, Position, Timestamp};
use mendlog_ledger::{ClientId, Control, GaveUp, Operation, Request, RequestId, Step};
use mendlog_replica::{Call, Rejection, Reply, Unavailability, opening};
use mendlog_state::{Answer, Found, NoProof, Query};

use super::call_limit::in_time;
use super::dispatch::Dispatcher;
use super::feed::Feed;
use super::offload_thread::OffloadThread;
use super::open_gate;
use super::page_pacer::PagePacer;
use super::pipeline::TransferStream;
use super::reads::{charged_read, read};
use super::request_body::BodyAccount;
use super::subscribers::Subscribers;
use super::{
    CallerContext, Shared, approvals, controls, decode, denial_guard, encode, enquiries,
    first_answer, forgotten_ids, receipts, repeated_ids, settlement,
};
use crate::config::OFFLOAD_ITEMS;

/// One client thread's instance of `LedgerService`.
pub struct Ledger {
    /// The state that all the client threads share.
    pub shared: Arc<Shared>,
    /// The thread's channel to the driver.
    pub dispatcher: Arc<Dispatcher>,
    /// The state that `ReadLog` calls share.
    pub subscribers: Arc<Subscribers>,
    /// The thread's queue of feeds that have a page to send.
    pub pacer: PagePacer,
}

impl Ledger {
    /// Fails unless this `Open` of `request` may be logged, and first logs what it gives up.
    async fn admit_open(
        &self,
        caller_context: &CallerContext,
        request: RequestId,
        open: &api::OpenView<'_>,
    ) -> Result<(), ConnectError> {
        // After a linearizable read, the status shows every entry that came before this call.
        let answer = read(&self.dispatcher, caller_context, Query::Restores).await?;
        let Found::Restores(restores) = answer.found else {
            return Err(encode::mismatch());
        };
        let status = self.shared.replica.status().await;
        // On a ledger that is open, a token gives up entries that have turned up since.
        let has_effect = status.closed || !open.confirm.is_empty();
        let restored_at = restores.restored_at();
        let Some(restored_at) =
            restored_at.filter(|_| has_effect && open.incarnation == status.incarnation)
        else {
            return Ok(());
        };
        let undone = match status.closed {
            true => {
                self.undone_restrictions(caller_context, restored_at)
                    .await?
            }
            false => None,
        };
        let gate = &self.shared.open_gate;
        let record = gate
            .admit(
                &self.shared.config,
                &status,
                &restores,
                undone,
                open.confirm,
            )
            .await?;
        if record.is_empty() {
            return Ok(());
        }
        let record = record_request(request, record)?;
        let written = self.write(caller_context, record).await?;
        if let Some(founding) = status.founding.filter(|_| !status.closed) {
            let position = Position(written.body.first_position);
            open_gate::point_to_record(&self.shared.config, founding, position).await?;
        }
        Ok(())
    }

    /// The record that the plan whose entry is at `restored_at` gave up restrictions, if it did.
    async fn undone_restrictions(
        &self,
        caller_context: &CallerContext,
        restored_at: Position,
    ) -> Result<Option<GaveUp>, ConnectError> {
        // A plan that migrates a ledger from below level 4 logs the raise first.
        let next = Query::Log {
            after: restored_at,
            limit: opening::PLAN_ENTRIES as _,
        };
        let Found::Log { entries, .. } = read(&self.dispatcher, caller_context, next).await?.found
        else {
            return Err(encode::mismatch());
        };
        Ok(opening::undone_restrictions(&entries))
    }

    /// Reads the references of open holds from the log. While the archive is out of reach, those of
    /// pruned holds are marked as unavailable, so that a bank can still find and close its holds.
    async fn add_references(
        &self,
        caller_context: &CallerContext,
        holds: &mut [api::Hold],
    ) -> Result<(), ConnectError> {
        let mut wanted = Vec::from_iter(holds);
        while !wanted.is_empty() {
            let query = Query::Holds(wanted.iter().map(|it| Position(it.position)).collect());
            let call = Call::Read(caller_context.caller, query);
            match self.dispatcher.call(caller_context, call).await {
                Ok(Reply::Read(Answer {
                    found: Found::Holds(placed),
                    ..
                })) if placed.len() == wanted.len() => {
                    for (hold, placed) in wanted.drain(..).zip(placed) {
                        hold.reference = Some(placed.reference);
                    }
                }
                Ok(_) => return Err(encode::mismatch()),
                Err(refusal @ Rejection::Unavailable(Unavailability::Archive)) => {
                    let Position(pruned) = self.shared.replica.status().await.pruned;
                    if wanted.iter().all(|it| it.position > pruned) {
                        return Err(encode::refusal(refusal));
                    }
                    for hold in wanted.extract_if(.., |it| it.position <= pruned) {
                        hold.reference = Some(String::new());
                        hold.reference_unavailable = true;
                    }
                }
                Err(refusal) => return Err(encode::refusal(refusal)),
            }
        }
        Ok(())
    }

    async fn read(&self, context: &RequestContext, query: Query) -> Result<Answer, ConnectError> {
        let account = context.extensions().get::<BodyAccount>();
        if let Some(account) = account.filter(|_| query.items() > OFFLOAD_ITEMS) {
            account.expect_large_response();
        }
        let caller_context = CallerContext::of(context)?;
        let (answer, charge) = charged_read(&self.dispatcher, caller_context, query).await?;
        if let Some(account) = account {
            account.keep_answer(charge);
        }
        Ok(answer)
    }

    fn open_feed(
        &self,
        context: &RequestContext,
        request: &api::ReadLogRequestView,
    ) -> Result<Feed, ConnectError> {
        decode::check_known(request)?;
        let offload_thread = context.extensions().get::<OffloadThread>();
        Feed::open(
            self.dispatcher.clone(),
            self.pacer.clone(),
            offload_thread.expect("the session has added it").clone(),
            &self.subscribers,
            CallerContext::of(context)?.clone(),
            request,
        )
    }

    /// The response to `request`, unless it is known not to have run.
    async fn first_answer(
        &self,
        caller_context: &CallerContext,
        request: &Request,
    ) -> Option<ServiceResult<api::WriteResponse>> {
        let reply = first_answer::look_up(&self.dispatcher, caller_context, request).await?;
        Some(encode::written(request.id(), reply).and_then(Response::ok))
    }

    /// Answers `request` with `refusal`, unless it has run.
    async fn refuse(
        &self,
        caller_context: &CallerContext,
        request: &Request,
        refusal: ConnectError,
    ) -> ServiceResult<api::WriteResponse> {
        let answer = self.first_answer(caller_context, request).await;
        answer.unwrap_or(Err(refusal))
    }

    async fn write(
        &self,
        caller_context: &CallerContext,
        request: Request,
    ) -> ServiceResult<api::WriteResponse> {
        let id = request.id();
        if request.sets_access() {
            let guarded =
                denial_guard::write(&self.shared, &self.dispatcher, caller_context, request);
            let reply = Box::pin(guarded).await.map_err(denial_guard::refusal)?;
            return Response::ok(encode::written(id, reply)?);
        }
        Response::ok(encode::written(
            id,
            self.dispatcher
                .call(caller_context, Call::Write(request))
                .await,
        )?)
    }
}

/// The request that logs what the request `open` gives up. Its client ID is a hash of both, so that
/// it runs once however often `open` is tried.
fn record_request(open: RequestId, record: Vec<Control>) -> Result<Request, ConnectError> {
    let operations = Vec::from_iter(record.into_iter().map(Operation::Control));
    let with_id = |id| Request::new(id, &operations).map_err(|it| ConnectError::internal(it.0));
    let mut bytes = open.client.0.to_le_bytes().to_vec();
    bytes.extend(open.number.to_le_bytes());
    bytes.extend(with_id(open)?.items().flatten());
    with_id(RequestId {
        caller: open.caller,
        client: ClientId(u128::from_le_bytes(Hash::of(&bytes).0)),
        number: 1,
    })
}

impl api::LedgerService for Ledger {
    async fn create_accounts(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::CreateAccountsRequest>,
    ) -> ServiceResult<api::WriteResponse> {
        decode::check_known(request.view())?;
        let caller_context = CallerContext::of(&context)?;
        self.write(
            caller_context,
            decode::accounts(caller_context.caller, request.view())?,
        )
        .await
    }

    async fn create_transfers(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::CreateTransfersRequest>,
    ) -> ServiceResult<api::WriteResponse> {
        let caller_context = CallerContext::of(&context)?;
        let (id, call) = decode::transfers(caller_context.origin(), request.view())?.into_call();
        let reply = self.dispatcher.call(caller_context, call).await;
        Response::ok(encode::written(id, reply)?)
    }

    async fn stream_transfers(
        &self,
        context: RequestContext,
        messages: InboundStream<api::CreateTransfersRequest>,
    ) -> ServiceResult<ServiceStream<api::WriteResponse>> {
        let caller_context = CallerContext::of(&context)?.clone();
        let origin = caller_context.origin();
        let account = context.extensions().get::<BodyAccount>().cloned();
        account.iter().for_each(BodyAccount::expect_stream);
        let requests = messages.map(move |message| {
            if let Some(failure) = account.as_ref().and_then(BodyAccount::failure) {
                return Err(failure);
            }
            decode::transfers(origin, message?.view())
        });
        Response::stream_ok(TransferStream::new(
            self.dispatcher.clone(),
            caller_context,
            requests,
        ))
    }

    async fn apply_controls(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::ApplyControlsRequest>,
    ) -> ServiceResult<api::WriteResponse> {
        decode::check_known(request.view())?;
        let caller_context = CallerContext::of(&context)?;
        let message = request.view();
        if !super::rights::Right::Operate.is_held_by(caller_context.holder)
            && !controls::are_banks_own(caller_context.caller, &message.controls)
        {
            return Err(ConnectError::permission_denied(
                "only the operator may apply controls, apart from a bank's own set_receiving and its own limit LIMIT_RECONCILED",
            ));
        }
        let request = decode::controls(caller_context.caller, message)?;
        if request.controls().any(|it| it.needs_consent())
            && let Err(refusal) = approvals::check_consent(caller_context, &self.dispatcher).await
        {
            return self.refuse(caller_context, &request, refusal).await;
        }
        for control in message.controls.iter() {
            // A cluster that has no named operators could never lift the rule.
            if let Some(api::control::KindView::RequireApproval(_)) = &control.kind {
                approvals::named_author(caller_context, Step::Alone)?;
            }
            if let Some(api::control::KindView::Open(open)) = &control.kind {
                // The check logs entries and writes to the stores, which a retry must not do.
                if let Some(answer) = self.first_answer(caller_context, &request).await {
                    return answer;
                }
                if let Err(refusal) = self.admit_open(caller_context, request.id(), open).await {
                    return self.refuse(caller_context, &request, refusal).await;
                }
            }
        }
        self.write(caller_context, request).await
    }

    async fn propose(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::ProposeRequest>,
    ) -> ServiceResult<api::WriteResponse> {
        decode::check_known(request.view())?;
        let caller_context = CallerContext::of(&context)?;
        let request = approvals::proposal(caller_context, request.view())?;
        self.write(caller_context, request).await
    }

    async fn approve(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::ApproveRequest>,
    ) -> ServiceResult<api::WriteResponse> {
        decode::check_known(request.view())?;
        let caller_context = CallerContext::of(&context)?;
        let read = |query| read(&self.dispatcher, caller_context, query);
        let request = approvals::approval(caller_context, request.view(), read).await?;
        // After that linearizable read, the status has every raise that came before this call.
        let level = self.shared.replica.status().await.level;
        if let Err(refusal) = forgotten_ids::check_unused(&request, level, read).await {
            return self.refuse(caller_context, &request, refusal).await;
        }
        self.write(caller_context, request).await
    }

    async fn list_proposals(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::ListProposalsRequest>,
    ) -> ServiceResult<api::ListProposalsResponse> {
        decode::check_known(request.view())?;
        Response::ok(approvals::list(
            self.read(&context, Query::Approvals).await?,
        )?)
    }

    async fn get_limits(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetLimitsRequest>,
    ) -> ServiceResult<api::GetLimitsResponse> {
        decode::check_known(request.view())?;
        let query = decode::limits(CallerContext::of(&context)?.caller, request.view())?;
        let answer = self.read(&context, query).await?;
        let Found::Limits(banks) = answer.found else {
            return Err(encode::mismatch());
        };
        let banks = banks.into_iter().map(controls::encode_limits).collect();
        Response::ok(api::GetLimitsResponse {
            position: answer.position.0,
            banks,
            ..Default::default()
        })
    }

    async fn get_positions(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetPositionsRequest>,
    ) -> ServiceResult<api::GetPositionsResponse> {
        decode::check_known(request.view())?;
        let bank =
            settlement::asked_bank(CallerContext::of(&context)?.caller, request.view().bank)?;
        let answer = self.read(&context, Query::Positions(bank)).await?;
        Response::ok(settlement::positions(answer)?)
    }

    async fn get_cycle(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetCycleRequest>,
    ) -> ServiceResult<api::GetCycleResponse> {
        decode::check_known(request.view())?;
        let bank =
            settlement::asked_bank(CallerContext::of(&context)?.caller, request.view().bank)?;
        let asked = request.view().cycle;
        let number = Some(asked).filter(|&number| number != 0);
        let answer = self.read(&context, Query::Cycle { number, bank }).await?;
        Response::ok(settlement::cycle(asked, answer)?)
    }

    async fn get_returnable(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetReturnableRequest>,
    ) -> ServiceResult<api::GetReturnableResponse> {
        decode::check_known(request.view())?;
        let asked = request.view().payment_position;
        let answer = self
            .read(&context, settlement::decode_returnable(request.view())?)
            .await?;
        Response::ok(settlement::returnable(asked, answer)?)
    }

    async fn get_receipt(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetReceiptRequest>,
    ) -> ServiceResult<api::GetReceiptResponse> {
        decode::check_known(request.view())?;
        let caller = CallerContext::of(&context)?.caller;
        let query = receipts::decode_receipt(caller, request.view())?;
        let answer = self.read(&context, query).await?;
        if answer.found == Found::NoProof(NoProof::NoEntry) && request.view().sender_bank.is_none()
        {
            let read = |query| self.read(&context, query);
            repeated_ids::check_none(caller, [request.view().transfer_id], read).await?;
        }
        Response::ok(receipts::receipt(answer)?)
    }

    async fn get_consistency(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetConsistencyRequest>,
    ) -> ServiceResult<api::GetConsistencyResponse> {
        decode::check_known(request.view())?;
        let query = Query::Consistency {
            old_size: request.view().old_size,
            through: None,
        };
        Response::ok(receipts::consistency(self.read(&context, query).await?)?)
    }

    async fn get_accounts(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetAccountsRequest>,
    ) -> ServiceResult<api::GetAccountsResponse> {
        decode::check_known(request.view())?;
        let answer = self
            .read(&context, decode::account_ids(request.view())?)
            .await?;
        let Found::Accounts(states) = answer.found else {
            return Err(encode::mismatch());
        };
        let accounts = states.into_iter().map(encode::account_state).collect();
        Response::ok(api::GetAccountsResponse {
            position: answer.position.0,
            accounts,
            ..Default::default()
        })
    }

    async fn get_transfers(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetTransfersRequest>,
    ) -> ServiceResult<api::GetTransfersResponse> {
        decode::check_known(request.view())?;
        let caller = CallerContext::of(&context)?.caller;
        let query = decode::transfer_ids(caller, request.view())?;
        let answer = self.read(&context, query).await?;
        if answer.found == Found::TooMany {
            return Err(ConnectError::invalid_argument(format!(
                "over {} entries match; ask for fewer IDs, or a shorter range of time",
                mendlog_state::MAX_SEARCH_ENTRIES
            )));
        }
        let (entries, horizon, forgotten) = match answer.found {
            Found::Transfers(entries, horizon) => (entries, horizon, None),
            Found::TransfersOrKept(entries, horizon, forgotten) => {
                (entries, horizon, Some(forgotten))
            }
            _ => return Err(encode::mismatch()),
        };
        if request.view().own_only {
            let ids = request.view().ids.iter().copied();
            let read = |query| self.read(&context, query);
            repeated_ids::check_none(caller, ids, read).await?;
        }
        Response::ok(api::GetTransfersResponse {
            forgotten: forgotten.map(encode::forgotten_ids).into(),
            ..encode::transfers(request.view(), answer.position, entries, horizon)
        })
    }

    async fn check_transfers(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::CheckTransfersRequest>,
    ) -> ServiceResult<api::CheckTransfersResponse> {
        decode::check_known(request.view())?;
        let query = decode::check_transfers(CallerContext::of(&context)?.caller, request.view())?;
        let answer = self.read(&context, query).await?;
        let Found::FirstOutcomes {
            repeats,
            moved,
            unsearched,
        } = answer.found
        else {
            return Err(encode::mismatch());
        };
        Response::ok(api::CheckTransfersResponse {
            position: answer.position.0,
            repeats: encode::repeats(repeats, &moved),
            unsearched,
            ..Default::default()
        })
    }

    async fn get_holds(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetHoldsRequest>,
    ) -> ServiceResult<api::GetHoldsResponse> {
        decode::check_known(request.view())?;
        let query = enquiries::decode_holds(request.view())?;
        let answer = self.read(&context, query).await?;
        let Found::Holds(holds) = answer.found else {
            return Err(encode::mismatch());
        };
        Response::ok(api::GetHoldsResponse {
            position: answer.position.0,
            holds: holds.into_iter().map(enquiries::encode_hold).collect(),
            ..Default::default()
        })
    }

    async fn list_open_holds(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::ListOpenHoldsRequest>,
    ) -> ServiceResult<api::ListOpenHoldsResponse> {
        decode::check_known(request.view())?;
        let query =
            enquiries::decode_open_holds(CallerContext::of(&context)?.caller, request.view())?;
        let answer = self.read(&context, query).await?;
        let Found::OpenHolds(holds) = answer.found else {
            return Err(encode::mismatch());
        };
        let mut holds = Vec::from_iter(holds.into_iter().map(enquiries::encode_open_hold));
        if request.view().with_references {
            self.add_references(CallerContext::of(&context)?, &mut holds)
                .await?;
        }
        Response::ok(api::ListOpenHoldsResponse {
            position: answer.position.0,
            holds,
            ..Default::default()
        })
    }

    async fn list_accounts(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::ListAccountsRequest>,
    ) -> ServiceResult<api::ListAccountsResponse> {
        decode::check_known(request.view())?;
        let query =
            enquiries::decode_account_list(CallerContext::of(&context)?.caller, request.view())?;
        let answer = self.read(&context, query).await?;
        match answer.found {
            Found::Accounts(states) => Response::ok(api::ListAccountsResponse {
                position: answer.position.0,
                accounts: states.into_iter().map(encode::account_state).collect(),
                ..Default::default()
            }),
            Found::NoAccount => Err(ConnectError::not_found(format!(
                "there is no account {} in this list",
                request.view().after_account
            ))),
            _ => Err(encode::mismatch()),
        }
    }

    async fn get_log_position(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetLogPositionRequest>,
    ) -> ServiceResult<api::GetLogPositionResponse> {
        decode::check_known(request.view())?;
        let query = Query::PositionAt(Timestamp(request.view().time));
        let answer = self.read(&context, query).await?;
        let Found::Position(at_time) = answer.found else {
            return Err(encode::mismatch());
        };
        Response::ok(api::GetLogPositionResponse {
            position: answer.position.0,
            position_at_time: at_time.0,
            ..Default::default()
        })
    }

    async fn get_statement(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetStatementRequest>,
    ) -> ServiceResult<api::GetStatementResponse> {
        decode::check_known(request.view())?;
        let answer = self
            .read(&context, decode::statement(request.view())?)
            .await?;
        match answer.found {
            Found::Statement(state, entries, balances) => Response::ok(api::GetStatementResponse {
                position: answer.position.0,
                account: encode::account_state(state).into(),
                entries: encode::entries(entries),
                balances,
                ..Default::default()
            }),
            Found::NoAccount => Err(ConnectError::not_found(format!(
                "there is no account {}",
                request.view().account
            ))),
            _ => Err(encode::mismatch()),
        }
    }

    async fn read_log(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::ReadLogRequest>,
    ) -> ServiceResult<ServiceStream<PreEncoded<api::ReadLogResponse>>> {
        Response::stream_ok(self.open_feed(&context, request.view())?.into_stream())
    }

    async fn get_log_page(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::ReadLogRequest>,
    ) -> ServiceResult<PreEncoded<api::ReadLogResponse>> {
        let feed = self.open_feed(&context, request.view())?;
        let (page, charge) = in_time(&self.shared.config.tuning, feed.into_page()).await?;
        if let Some((account, charge)) = context.extensions().get::<BodyAccount>().zip(charge) {
            account.keep_answer(charge);
        }
        Response::ok(page)
    }

    async fn search_log(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::SearchLogRequest>,
    ) -> ServiceResult<api::SearchLogResponse> {
        decode::check_known(request.view())?;
        let read = |query| self.read(&context, query);
        let tuning = &self.shared.config.tuning;
        let loading = async { self.shared.replica.status().await.loading.clone() };
        let patience = tuning.call_timeout * 3 / 4;
        let page = super::log_search::page(request.view(), read, loading, patience);
        Response::ok(in_time(tuning, page).await?)
    }

    async fn get_incarnation(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetIncarnationRequest>,
    ) -> ServiceResult<api::GetIncarnationResponse> {
        decode::check_known(request.view())?;
        let read = |query| self.read(&context, query);
        Response::ok(super::incarnation::answer(request.view().incarnation, read).await?)
    }
}
