//! One attempt to connect, for all requests that need the connection.
//!
//! If the attempt ended with the request that began it, thousands of requests that time out one
//! after another would each open a socket, and none would get a connection.

use std::io;
use std::sync::Arc;

use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;

type Attempt<T> = Shared<BoxFuture<'static, Result<T, Arc<io::Error>>>>;

pub(super) struct SharedConnect<T>(Mutex<Option<Attempt<T>>>);

impl<T> Default for SharedConnect<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone + Send + Sync + 'static> SharedConnect<T> {
    /// Returns the result of the attempt in progress, or else of `connect`. One of the callers that
    /// get a connection first passes it to `store`.
    pub async fn join_attempt(
        &self,
        connect: impl Future<Output = io::Result<T>> + Send + 'static,
        store: impl FnOnce(T),
    ) -> io::Result<T> {
        let start_attempt = || connect.map(|result| result.map_err(Arc::new)).boxed().shared();
        let attempt = self.0.lock().get_or_insert_with(start_attempt).clone();
        let result = attempt.clone().await;
        let mut current = self.0.lock();
        if current.take_if(|current| current.ptr_eq(&attempt)).is_some()
            && let Ok(connection) = &result
        {
            store(connection.clone());
        }
        result.map_err(|error| io::Error::new(error.kind(), error))
    }

    /// Makes the next caller start another attempt.
    pub fn abandon_attempt(&self) {
        self.0.lock().take();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn attempt_outlasts_the_requests_that_time_out() {
        let (shared, attempt_count) = (SharedConnect::default(), Arc::new(AtomicUsize::new(0)));
        let send_request = |timeout_ms| {
            let attempt_count = attempt_count.clone();
            let connect = async move {
                attempt_count.fetch_add(1, Ordering::Relaxed);
                sleep(Duration::from_millis(95)).await;
                Ok(())
            };
            timeout(Duration::from_millis(timeout_ms), shared.join_attempt(connect, drop))
        };
        let results = join_all((10..=200).step_by(10).map(send_request)).await;
        assert_eq!(results.iter().flatten().count(), 11);
        assert_eq!(attempt_count.load(Ordering::Relaxed), 1);
    }
}
