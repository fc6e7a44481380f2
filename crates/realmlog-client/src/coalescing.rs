//! Merges the socket writes of concurrent HTTP/2 streams. The client and the server both use it.
//!
//! `h2` flushes after every DATA frame of a few hundred bytes, which costs one system call per
//! request. Here a flush does nothing, and the connection's task writes the buffer after the other
//! runnable tasks have had a turn. An idle connection is not delayed.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A write waits for the socket once this many bytes are buffered.
const MAX_BUFFERED_BYTES: usize = 64 * 1024;

/// A socket whose output is written by [`Flusher::drive_connection`].
pub struct CoalescingSocket<S>(Arc<Mutex<BufferedSocket<S>>>);

/// Writes the output of a [`CoalescingSocket`].
pub struct Flusher<S>(Arc<Mutex<BufferedSocket<S>>>);

struct BufferedSocket<S> {
    socket: S,
    earlier_input: Bytes,
    output: Vec<u8>,
}

/// Wraps `socket`, from which `earlier_input` was already read. Use the result only inside
/// [`Flusher::drive_connection`].
pub fn wrap_socket<S>(socket: S, earlier_input: Bytes) -> (CoalescingSocket<S>, Flusher<S>) {
    let shared = Arc::new(Mutex::new(BufferedSocket { socket, earlier_input, output: Vec::new() }));
    (CoalescingSocket(shared.clone()), Flusher(shared))
}

impl<S: AsyncWrite + Unpin> Flusher<S> {
    /// Polls `connection` and writes its output, until it ends or a write fails.
    pub async fn drive_connection(self, connection: impl Future) -> io::Result<()> {
        let mut connection = pin!(connection);
        let mut has_yielded = false;
        poll_fn(|context| {
            if connection.as_mut().poll(context).is_ready() {
                return Poll::Ready(io::Result::Ok(()));
            }
            let mut socket = self.0.lock();
            if !socket.output.is_empty() && !has_yielded {
                has_yielded = true;
                context.waker().wake_by_ref();
            } else {
                ready!(socket.poll_flush(context))?;
                has_yielded = false;
            }
            Poll::Pending
        })
        .await?;
        poll_fn(|context| self.0.lock().poll_flush(context)).await
    }
}

impl<S: AsyncWrite + Unpin> BufferedSocket<S> {
    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.output.is_empty() {
            let length = ready!(Pin::new(&mut self.socket).poll_write(context, &self.output))?;
            if length == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            // This frees the buffer, so an idle connection holds none.
            self.output = self.output.split_off(length);
        }
        Pin::new(&mut self.socket).poll_flush(context)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for CoalescingSocket<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let BufferedSocket { socket, earlier_input, .. } = &mut *self.0.lock();
        if earlier_input.is_empty() {
            return Pin::new(socket).poll_read(context, buffer);
        }
        buffer.put_slice(&earlier_input.split_to(earlier_input.len().min(buffer.remaining())));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for CoalescingSocket<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut socket = self.0.lock();
        if socket.output.len() >= MAX_BUFFERED_BYTES {
            ready!(socket.poll_flush(context))?;
        }
        let length = bytes.len().min(MAX_BUFFERED_BYTES);
        socket.output.extend_from_slice(&bytes[..length]);
        Poll::Ready(Ok(length))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut buffered = self.0.lock();
        ready!(buffered.poll_flush(context))?;
        Pin::new(&mut buffered.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn all_output_arrives_in_order_through_a_small_pipe() {
        let expected: Vec<u8> =
            (0..3 * MAX_BUFFERED_BYTES).map(|index| (index % 251) as u8).collect();
        let (near_end, mut far_end) = tokio::io::duplex(1000);
        let (mut socket, flusher) = wrap_socket(near_end, Bytes::new());
        let write = flusher.drive_connection(async {
            socket.write_all(&expected).await.unwrap();
            assert_eq!(socket.read_u8().await.unwrap(), 7);
        });
        let mut received = vec![0; expected.len()];
        let read = async {
            far_end.read_exact(&mut received).await?;
            far_end.write_u8(7).await
        };
        tokio::try_join!(write, read).unwrap();
        assert_eq!(received, expected);
    }
}
