//! The standard gRPC health service, for load balancers.
//!
//! `LedgerService` is reported as serving whenever `/readyz` would succeed. `ReplicaService` is
//! always serving.

use std::sync::Arc;
use std::time::Duration;

use connectrpc::{ConnectError, Router};
use connectrpc_health::{
    Checker, HealthService, Status, StatusStream, apply_request_limits, request_limits,
};
use mendlog_api::{LEDGER_SERVICE_SERVICE_NAME, REPLICA_SERVICE_SERVICE_NAME};

use crate::config::HEALTH_WATCH_PERIOD;
use crate::status::readiness;
use crate::status_cache::StatusCache;

/// Adds the health service to `router`.
pub fn install(router: Router, status: StatusCache) -> Router {
    apply_request_limits(
        router.add_service(Arc::new(HealthService::new(Health(status)))),
        request_limits(),
    )
}

#[derive(Clone)]
struct Health(StatusCache);

impl Health {
    async fn status_of(&self, service: &str, max_age: Duration) -> Result<Status, ConnectError> {
        match service {
            "" | LEDGER_SERVICE_SERVICE_NAME => {
                let serving = readiness(&*self.0.no_older_than(max_age).await).is_ok();
                Ok(if serving {
                    Status::Serving
                } else {
                    Status::NotServing
                })
            }
            REPLICA_SERVICE_SERVICE_NAME => Ok(Status::Serving),
            _ => Err(ConnectError::not_found(format!(
                "there is no such service; ask for {LEDGER_SERVICE_SERVICE_NAME} or {REPLICA_SERVICE_SERVICE_NAME}"
            ))),
        }
    }
}

impl Checker for Health {
    async fn check(&self, service: &str) -> Result<Status, ConnectError> {
        self.status_of(service, Duration::ZERO).await
    }

    async fn watch(&self, service: &str) -> Result<StatusStream, ConnectError> {
        self.check(service).await?;
        let start = (self.clone(), service.to_owned(), None);
        Ok(StatusStream::new(futures::stream::unfold(
            start,
            |(health, service, told)| async move {
                loop {
                    let status = health.status_of(&service, HEALTH_WATCH_PERIOD).await.ok()?;
                    if told != Some(status) {
                        return Some((status, (health, service, Some(status))));
                    }
                    tokio::time::sleep(HEALTH_WATCH_PERIOD).await;
                }
            },
        )))
    }
}
