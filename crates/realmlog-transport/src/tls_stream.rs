//! A TLS connection during its handshake and the exchange of greetings.

use std::io;

use realmlog_engine::connection::{READ_HEADROOM_BYTES, TlsSession};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

const MAX_READ_BYTES: usize = 8 << 10;

pub(crate) struct TlsStream {
    socket: TcpStream,
    pub tls: TlsSession,
    /// Decrypted and not yet read.
    plaintext: Vec<u8>,
}

impl TlsStream {
    pub async fn run_handshake(socket: TcpStream, tls: TlsSession) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        let mut stream = Self { socket, tls, plaintext: Vec::new() };
        // No input makes a client write its first message.
        stream.process_input(vec![0; READ_HEADROOM_BYTES]).await?;
        while stream.tls.get_state().is_handshaking() {
            stream.receive_ciphertext().await?;
        }
        Ok(stream)
    }

    pub async fn write_bytes(&mut self, plaintext: &[u8]) -> io::Result<()> {
        self.socket.write_all(self.tls.encrypt_plaintext(plaintext, &mut Vec::new())?).await
    }

    pub async fn read_bytes(&mut self, byte_count: usize) -> io::Result<Vec<u8>> {
        while self.plaintext.len() < byte_count {
            self.receive_ciphertext().await?;
        }
        Ok(self.plaintext.drain(..byte_count).collect())
    }

    /// Also returns the plaintext that has not been read.
    pub fn into_parts(self) -> (TcpStream, TlsSession, Vec<u8>) {
        (self.socket, self.tls, self.plaintext)
    }

    /// Allocates only once input has arrived, since anybody can open a silent connection.
    async fn receive_ciphertext(&mut self) -> io::Result<()> {
        self.socket.readable().await?;
        let mut buffer = vec![0; READ_HEADROOM_BYTES + MAX_READ_BYTES];
        match self.socket.try_read(&mut buffer[READ_HEADROOM_BYTES..]) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(()),
            Err(error) => Err(error),
            Ok(0) => {
                let message = "the peer closed the connection during the handshake";
                Err(io::Error::new(io::ErrorKind::UnexpectedEof, message))
            }
            Ok(byte_count) => {
                buffer.truncate(READ_HEADROOM_BYTES + byte_count);
                self.process_input(buffer).await
            }
        }
    }

    /// Sends the answer to `buffer`, which is an alert after an error.
    async fn process_input(&mut self, mut buffer: Vec<u8>) -> io::Result<()> {
        let result = self.tls.receive_ciphertext(&mut buffer, |bytes| {
            self.plaintext.extend_from_slice(bytes);
            Ok(())
        });
        drop(buffer);
        result.and(self.socket.write_all(&self.tls.take_control_output()).await)
    }
}
