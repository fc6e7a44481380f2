//! Reports that a long call is still running, so that a host does not end it at its own timeout.

use std::convert::Infallible;
use std::time::Duration;

use rmcp::RoleServer;
use rmcp::model::ProgressNotificationParam;
use rmcp::service::RequestContext;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// Sends the elapsed seconds until it is dropped, if the request has a progress token.
pub async fn report_progress(context: RequestContext<RoleServer>) -> Infallible {
    let Some(token) = context.meta.get_progress_token() else {
        return std::future::pending().await;
    };
    let mut elapsed = Duration::ZERO;
    loop {
        tokio::time::sleep(PROGRESS_INTERVAL).await;
        elapsed += PROGRESS_INTERVAL;
        let notification = ProgressNotificationParam::new(token.clone(), elapsed.as_secs_f64());
        // A closed transport also cancels the call.
        let _ = context.peer.notify_progress(notification).await;
    }
}
