//! A TCP socket whose input does not wake a paced node.
//!
//! While the node is paced, the socket leaves the runtime's poller for one that only the tick asks.

use std::io::{self, IoSlice, Read, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::task::AtomicWaker;
use mio::{Events, Interest, Token};
use parking_lot::Mutex;
use slab::Slab;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::oneshot;

use super::Ticker;

const MAX_EVENTS_PER_POLL: usize = 256;

/// Shared by the sockets that one tick has found readable. Its receiver ends once all are read.
pub(super) type ReadGuard = Arc<oneshot::Sender<()>>;

#[derive(Default)]
struct Readiness {
    event_count: AtomicU64,
    is_closed: AtomicBool,
    reader: AtomicWaker,
    /// Dropped when the reader has handled the input and asks for more.
    read_guard: Mutex<Option<ReadGuard>>,
}

struct Poller {
    poll: mio::Poll,
    events: Events,
    /// The keys are the sockets' tokens.
    sockets: Slab<Arc<Readiness>>,
}

/// The sockets that wait for the tick. The poller is created on first use.
#[derive(Default)]
pub(super) struct DeferredSockets(Mutex<Option<Poller>>);

impl DeferredSockets {
    fn register(&self, stream: &mut mio::net::TcpStream) -> io::Result<(usize, Arc<Readiness>)> {
        let poller = &mut *self.0.lock();
        let Poller { poll, sockets, .. } = match poller {
            Some(poller) => poller,
            None => poller.insert(Poller {
                poll: mio::Poll::new()?,
                events: Events::with_capacity(MAX_EVENTS_PER_POLL),
                sockets: Slab::new(),
            }),
        };
        let entry = sockets.vacant_entry();
        poll.registry().register(stream, Token(entry.key()), Interest::READABLE)?;
        Ok((entry.key(), entry.insert(Arc::default()).clone()))
    }

    fn deregister(&self, socket: &mut DeferredStream) -> io::Result<()> {
        let Some(poller) = &mut *self.0.lock() else { return Ok(()) };
        poller.sockets.remove(socket.token);
        poller.poll.registry().deregister(&mut socket.stream)
    }

    /// Wakes the reader of each socket that has received something since the last call.
    pub fn wake_readable(&self, read_guard: Option<ReadGuard>) {
        let Some(Poller { poll, events, sockets }) = &mut *self.0.lock() else { return };
        // After an interrupted call, the events remain for the next tick.
        while poll.poll(events, Some(Duration::ZERO)).is_ok() {
            for event in events.iter() {
                let readiness = &sockets[event.token().0];
                if event.is_read_closed() || event.is_error() {
                    readiness.is_closed.store(true, Ordering::SeqCst);
                }
                readiness.event_count.fetch_add(1, Ordering::SeqCst);
                readiness.read_guard.lock().clone_from(&read_guard);
                readiness.reader.wake();
            }
            if events.iter().count() < MAX_EVENTS_PER_POLL {
                break;
            }
        }
    }

    /// Wakes all readers, so that their sockets return to the runtime's poller.
    pub fn wake_all(&self) {
        if let Some(poller) = &*self.0.lock() {
            poller.sockets.iter().for_each(|(_, readiness)| readiness.reader.wake());
        }
    }
}

struct DeferredStream {
    stream: mio::net::TcpStream,
    token: usize,
    readiness: Arc<Readiness>,
    /// The event count at which a read last emptied the socket.
    drained_count: u64,
}

impl DeferredStream {
    fn poll_read(&mut self, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let event_count = self.readiness.event_count.load(Ordering::SeqCst);
        if event_count == self.drained_count && !self.readiness.is_closed.load(Ordering::SeqCst) {
            return Poll::Pending;
        }
        let space = buffer.initialize_unfilled();
        let (capacity, result) = (space.len(), self.stream.read(space));
        if !matches!(result, Ok(length) if length == capacity) {
            self.drained_count = event_count;
        }
        match result {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Poll::Pending,
            result => Poll::Ready(result.map(|length| buffer.advance(length))),
        }
    }
}

enum Stream {
    Prompt(TcpStream),
    Deferred(DeferredStream),
    /// Moving between the pollers has failed.
    Closed,
}

/// A TCP socket that a paced node reads once per tick. Writes are never delayed. One task must do
/// both, because a socket that is full returns to the runtime's poller.
pub struct TickSocket {
    stream: Stream,
    ticker: Ticker,
    is_deferrable: Arc<AtomicBool>,
    is_write_blocked: bool,
}

impl TickSocket {
    /// Wraps `stream`. Its input waits for ticks only while `is_deferrable` is set.
    pub fn new(stream: TcpStream, ticker: Ticker, is_deferrable: Arc<AtomicBool>) -> Self {
        Self { stream: Stream::Prompt(stream), ticker, is_deferrable, is_write_blocked: false }
    }

    /// Moves the socket to the poller that it needs now.
    fn select_poller(&mut self) -> io::Result<()> {
        let is_deferred = !self.is_write_blocked
            && self.ticker.is_paced()
            && self.is_deferrable.load(Ordering::Relaxed);
        if is_deferred == matches!(self.stream, Stream::Deferred(_)) {
            return Ok(());
        }
        let sockets = &self.ticker.0.sockets;
        self.stream = match std::mem::replace(&mut self.stream, Stream::Closed) {
            Stream::Prompt(stream) => {
                let mut stream = mio::net::TcpStream::from_std(stream.into_std()?);
                let (token, readiness) = sockets.register(&mut stream)?;
                Stream::Deferred(DeferredStream { stream, token, readiness, drained_count: 0 })
            }
            Stream::Deferred(mut socket) => {
                sockets.deregister(&mut socket)?;
                // The reader must register with the runtime's poller.
                socket.readiness.reader.wake();
                Stream::Prompt(TcpStream::from_std(socket.stream.into())?)
            }
            Stream::Closed => Stream::Closed,
        };
        Ok(())
    }

    fn poll_write_with(
        &mut self,
        write_directly: impl FnOnce(&mut mio::net::TcpStream) -> io::Result<usize>,
        poll_write: impl FnOnce(Pin<&mut TcpStream>) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        if let Stream::Deferred(socket) = &mut self.stream {
            match write_directly(&mut socket.stream) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.is_write_blocked = true;
                    self.select_poller()?;
                }
                result => return Poll::Ready(result),
            }
        }
        let Stream::Prompt(stream) = &mut self.stream else { return Poll::Ready(Ok(0)) };
        let result = poll_write(Pin::new(stream));
        self.is_write_blocked = result.is_pending();
        result
    }
}

impl Drop for TickSocket {
    fn drop(&mut self) {
        if let Stream::Deferred(socket) = &mut self.stream {
            // Closing the socket removes it from the poller in any case.
            let _ = self.ticker.0.sockets.deregister(socket);
        }
    }
}

impl AsyncRead for TickSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        loop {
            this.select_poller()?;
            match &mut this.stream {
                Stream::Prompt(stream) => return Pin::new(stream).poll_read(context, buffer),
                Stream::Closed => return Poll::Ready(Ok(())),
                Stream::Deferred(socket) => {
                    socket.readiness.reader.register(context.waker());
                    // If the pacing ended before that registration, no tick would wake this task.
                    if this.ticker.is_paced() {
                        let result = socket.poll_read(buffer);
                        if result.is_pending() {
                            socket.readiness.read_guard.lock().take();
                        }
                        return result;
                    }
                }
            }
        }
    }
}

impl AsyncWrite for TickSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().poll_write_with(
            |stream| stream.write(bytes),
            |stream| stream.poll_write(context, bytes),
        )
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().poll_write_with(
            |stream| stream.write_vectored(slices),
            |stream| stream.poll_write_vectored(context, slices),
        )
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match &mut self.get_mut().stream {
            Stream::Prompt(stream) => Pin::new(stream).poll_shutdown(context),
            Stream::Deferred(socket) => {
                Poll::Ready(socket.stream.shutdown(std::net::Shutdown::Write))
            }
            Stream::Closed => Poll::Ready(Ok(())),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn input_and_the_end_of_the_stream_wait_for_a_tick_while_paced() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut far_end = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let ticker = Ticker::new(Duration::ZERO);
        let stream = listener.accept().await.unwrap().0;
        let mut socket = TickSocket::new(stream, ticker.clone(), Arc::new(true.into()));
        let mut input = Vec::new();
        ticker.set_paced(true);
        assert!(socket.read_buf(&mut input).now_or_never().is_none());

        socket.write_u8(7).await.unwrap();
        assert_eq!(far_end.read_u8().await.unwrap(), 7);
        far_end.write_all(b"last").await.unwrap();
        drop(far_end);
        tokio::time::sleep(Duration::from_millis(20)).await;
        assert!(socket.read_buf(&mut input).now_or_never().is_none());

        ticker.0.sockets.wake_readable(None);
        assert!(socket.read_to_end(&mut input).now_or_never().is_some());
        assert_eq!(input, b"last");
    }

    #[tokio::test]
    async fn read_guard_ends_when_the_reader_has_taken_all_input() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut far_end = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let ticker = Ticker::new(Duration::ZERO);
        let stream = listener.accept().await.unwrap().0;
        let mut socket = TickSocket::new(stream, ticker.clone(), Arc::new(true.into()));
        ticker.set_paced(true);
        assert!(socket.read_u8().now_or_never().is_none());
        assert!(ticker.read_sockets().now_or_never().is_some());

        far_end.write_u8(7).await.unwrap();
        let mut all_read = Box::pin(ticker.read_sockets());
        let deadline = tokio::time::Instant::now() + Duration::from_secs(60);
        while all_read.as_mut().now_or_never().is_some() {
            assert!(tokio::time::Instant::now() < deadline, "no tick has waited for the reader");
            tokio::time::sleep(Duration::from_millis(1)).await;
            all_read = Box::pin(ticker.read_sockets());
        }
        assert_eq!(socket.read_u8().await.unwrap(), 7);
        assert!(all_read.as_mut().now_or_never().is_none());
        assert!(socket.read_u8().now_or_never().is_none());
        assert!(all_read.now_or_never().is_some());
    }
}
