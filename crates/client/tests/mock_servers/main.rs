//! The client against mock serving processes.

/// Declares two tests for each async function that takes a `Transport`.
macro_rules! test_both_transports {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            #[tokio::test]
            async fn over_http() {
                super::$name($crate::proxy::Transport::Http).await
            }

            #[tokio::test]
            async fn on_a_stream() {
                super::$name($crate::proxy::Transport::Stream).await
            }
        }
    )*};
}

mod failover;
mod proxy;
mod replies;
mod retries;
mod slow_requests;
mod stream;
mod throttle;
