//! `LedgerService`: each call is decoded, put to the replica, and encoded.

#![allow(refining_impl_trait, reason = "naming the messages is clearer than the generated bounds")]

use std::sync::Arc;

use connectrpc::{
    ConnectError, InboundStream, RequestContext, Response, ServiceRequest, ServiceResult, ServiceStream,
};
use futures::StreamExt;
use mendlog_api as api;
use mendlog_books::{Answer, Found, Query};
use mendlog_ledger::Request;
use mendlog_replica::{Call, Reply};

use super::back_room::BULKY_ITEMS;
use super::dispatch::Dispatcher;
use super::feed::Feed;
use super::followers::Followers;
use super::pipeline::Pipeline;
use super::upload::Meter;
use super::{Visitor, controls, decode, encode};

pub struct Ledger {
    pub dispatcher: Arc<Dispatcher>,
    pub followers: Arc<Followers>,
}

impl Ledger {
    async fn read(&self, context: &RequestContext, query: Query) -> Result<Answer, ConnectError> {
        if let Some(meter) = context.extensions().get::<Meter>().filter(|_| query.items() > BULKY_ITEMS) {
            meter.expect_bulk();
        }
        read(&self.dispatcher, Visitor::of(context)?, query).await
    }

    async fn write(&self, visitor: &Visitor, request: Request) -> ServiceResult<api::WriteResponse> {
        let id = request.id();
        Response::ok(encode::written(id, self.dispatcher.call(visitor, Call::Write(request)).await)?)
    }
}

async fn read(dispatcher: &Dispatcher, visitor: &Visitor, query: Query) -> Result<Answer, ConnectError> {
    match dispatcher.call(visitor, Call::Read(visitor.caller, query)).await.map_err(encode::refusal)? {
        Reply::Read(answer) => Ok(answer),
        _ => Err(encode::mismatch()),
    }
}

impl api::LedgerService for Ledger {
    async fn create_accounts(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::CreateAccountsRequest>,
    ) -> ServiceResult<api::WriteResponse> {
        let visitor = Visitor::operator(&context, "open accounts")?;
        self.write(visitor, decode::accounts(visitor.caller, request.view())?).await
    }

    async fn create_transfers(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::CreateTransfersRequest>,
    ) -> ServiceResult<api::WriteResponse> {
        let visitor = Visitor::of(&context)?;
        self.write(visitor, decode::transfers(visitor.caller, request.view())?).await
    }

    async fn stream_transfers(
        &self,
        context: RequestContext,
        messages: InboundStream<api::CreateTransfersRequest>,
    ) -> ServiceResult<ServiceStream<api::WriteResponse>> {
        let visitor = Visitor::of(&context)?.clone();
        let (caller, meter) = (visitor.caller, context.extensions().get::<Meter>().cloned());
        meter.iter().for_each(Meter::expect_stream);
        let requests = messages.map(move |message| {
            if let Some(failure) = meter.as_ref().and_then(Meter::failure) {
                return Err(failure);
            }
            decode::transfers(caller, message?.view())
        });
        Response::stream_ok(Pipeline::new(self.dispatcher.clone(), visitor, requests))
    }

    async fn apply_controls(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::ApplyControlsRequest>,
    ) -> ServiceResult<api::WriteResponse> {
        let visitor = Visitor::operator(&context, "apply controls, such as limits")?;
        self.write(visitor, decode::controls(visitor.caller, request.view())?).await
    }

    async fn get_limits(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetLimitsRequest>,
    ) -> ServiceResult<api::GetLimitsResponse> {
        let query = decode::limits(Visitor::of(&context)?.caller, request.view())?;
        let answer = self.read(&context, query).await?;
        let Found::Limits(banks) = answer.found else { return Err(encode::mismatch()) };
        let banks = banks.into_iter().map(controls::encode_limits).collect();
        Response::ok(api::GetLimitsResponse { position: answer.position.0, banks, ..Default::default() })
    }

    async fn get_accounts(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetAccountsRequest>,
    ) -> ServiceResult<api::GetAccountsResponse> {
        let answer = self.read(&context, decode::account_ids(request.view())?).await?;
        let Found::Accounts(states) = answer.found else { return Err(encode::mismatch()) };
        let accounts = states.into_iter().map(encode::account_state).collect();
        Response::ok(api::GetAccountsResponse { position: answer.position.0, accounts, ..Default::default() })
    }

    async fn get_transfers(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetTransfersRequest>,
    ) -> ServiceResult<api::GetTransfersResponse> {
        let query = decode::transfer_ids(Visitor::of(&context)?.caller, request.view())?;
        let answer = self.read(&context, query).await?;
        let Found::Transfers(entries) = answer.found else { return Err(encode::mismatch()) };
        let entries = encode::entries(entries);
        Response::ok(api::GetTransfersResponse { position: answer.position.0, entries, ..Default::default() })
    }

    async fn get_statement(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetStatementRequest>,
    ) -> ServiceResult<api::GetStatementResponse> {
        let answer = self.read(&context, decode::statement(request.view())?).await?;
        match answer.found {
            Found::Statement(state, entries) => Response::ok(api::GetStatementResponse {
                position: answer.position.0,
                account: encode::account_state(state).into(),
                entries: encode::entries(entries),
                ..Default::default()
            }),
            Found::NoAccount => {
                Err(ConnectError::not_found(format!("there is no account {}", request.view().account)))
            }
            _ => Err(encode::mismatch()),
        }
    }

    async fn read_log(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::ReadLogRequest>,
    ) -> ServiceResult<ServiceStream<api::ReadLogResponse>> {
        let visitor = Visitor::of(&context)?.clone();
        let feed = Feed::open(self.dispatcher.clone(), &self.followers, visitor, request.view())?;
        Response::stream_ok(feed.into_stream())
    }
}
