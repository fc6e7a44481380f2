//! TLS over rustls's unbuffered API, which decrypts records in the caller's read buffer.

use std::io;

use rustls::CommonState;
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, EncryptError, InsufficientSizeError,
    UnbufferedStatus, WriteTraffic,
};

/// The bytes that a read buffer must have before its input, for an earlier read's incomplete record.
/// It exceeds the largest record, and every handshake message of a node.
pub const READ_HEADROOM_BYTES: usize = 20 << 10;

enum Side {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

/// One end of a TLS connection, from its first handshake message on.
pub struct TlsSession {
    side: Side,
    /// Received bytes that do not complete a record or a handshake message.
    incomplete_input: Vec<u8>,
    /// Handshake messages and alerts. They must be sent before any later ciphertext.
    control_output: Vec<u8>,
}

impl From<UnbufferedClientConnection> for TlsSession {
    fn from(connection: UnbufferedClientConnection) -> Self {
        Self::new(Side::Client(connection))
    }
}

impl From<UnbufferedServerConnection> for TlsSession {
    fn from(connection: UnbufferedServerConnection) -> Self {
        Self::new(Side::Server(connection))
    }
}

/// What one call on the connection does with the states that rustls reports.
struct Operation<'a, Sink> {
    handle_plaintext: Sink,
    control_output: &'a mut Vec<u8>,
    /// The plaintext to encrypt, and the buffer that receives all output.
    encryption: Option<(&'a [u8], &'a mut Vec<u8>)>,
    ciphertext_length: usize,
}

impl<Sink: FnMut(&[u8]) -> io::Result<()>> Operation<'_, Sink> {
    /// Processes `input` until rustls needs more, and returns the number of bytes that it is done with.
    fn run(&mut self, side: &mut Side, input: &mut [u8]) -> io::Result<usize> {
        let mut consumed_count = 0;
        loop {
            let (byte_count, is_blocked) = self.advance(side, &mut input[consumed_count..])?;
            consumed_count += byte_count;
            if is_blocked {
                return Ok(consumed_count);
            }
        }
    }

    fn advance(&mut self, side: &mut Side, input: &mut [u8]) -> io::Result<(usize, bool)> {
        match side {
            Side::Client(connection) => self.handle_status(connection.process_tls_records(input)),
            Side::Server(connection) => self.handle_status(connection.process_tls_records(input)),
        }
    }

    /// Returns the number of consumed bytes, and whether rustls needs more.
    fn handle_status<Data>(
        &mut self,
        UnbufferedStatus { mut discard, state }: UnbufferedStatus<'_, '_, Data>,
    ) -> io::Result<(usize, bool)> {
        match state.map_err(convert_error)? {
            ConnectionState::ReadTraffic(mut records) => {
                while let Some(record) = records.next_record() {
                    let record = record.map_err(convert_error)?;
                    discard += record.discard;
                    (self.handle_plaintext)(record.payload)?;
                }
            }
            ConnectionState::EncodeTlsData(message) => {
                append_message(message, self.control_output)?
            }
            ConnectionState::TransmitTlsData(transmission) => transmission.done(),
            ConnectionState::WriteTraffic(writer) => {
                if let Some((plaintext, output)) = self.encryption.take() {
                    let prefix = std::mem::take(self.control_output);
                    self.ciphertext_length = encrypt_records(writer, &prefix, plaintext, output)?;
                }
                return Ok((discard, true));
            }
            ConnectionState::BlockedHandshake => return Ok((discard, true)),
            _ => return Err(io::Error::other("the peer closed TLS")),
        }
        Ok((discard, false))
    }
}

impl TlsSession {
    fn new(side: Side) -> Self {
        Self { side, incomplete_input: Vec::new(), control_output: Vec::new() }
    }

    pub fn is_client(&self) -> bool {
        matches!(self.side, Side::Client(_))
    }

    pub fn get_state(&self) -> &CommonState {
        match &self.side {
            Side::Client(connection) => connection,
            Side::Server(connection) => connection,
        }
    }

    /// Decrypts what follows the first [`READ_HEADROOM_BYTES`] of `buffer`, all of which it may
    /// overwrite. After an error the session is unusable, and its control output may hold an alert.
    pub fn receive_ciphertext(
        &mut self,
        buffer: &mut [u8],
        handle_plaintext: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let earlier_input = std::mem::take(&mut self.incomplete_input);
        let input = &mut buffer[READ_HEADROOM_BYTES - earlier_input.len()..];
        input[..earlier_input.len()].copy_from_slice(&earlier_input);
        let has_alert = |side: &Side| match side {
            Side::Client(connection) => connection.wants_write(),
            Side::Server(connection) => connection.wants_write(),
        };
        let control_output = &mut self.control_output;
        let mut operation =
            Operation { handle_plaintext, control_output, encryption: None, ciphertext_length: 0 };
        let consumed_count = operation.run(&mut self.side, input).inspect_err(|_| {
            while has_alert(&self.side) && operation.advance(&mut self.side, &mut []).is_ok() {}
        })?;
        let remainder = &input[consumed_count..];
        if remainder.len() > READ_HEADROOM_BYTES {
            let message = format!("a TLS handshake message exceeds {READ_HEADROOM_BYTES} bytes");
            return Err(io::Error::other(message));
        }
        self.incomplete_input = remainder.to_vec();
        Ok(())
    }

    /// Returns the records of `plaintext`, which it writes to the start of `buffer`. The buffer only
    /// grows, so that it is initialized once.
    pub fn encrypt_plaintext<'a>(
        &mut self,
        plaintext: &[u8],
        buffer: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]> {
        let mut operation = Operation {
            // `receive_ciphertext` has left no complete record.
            handle_plaintext: |_: &[u8]| Err(io::ErrorKind::InvalidData.into()),
            control_output: &mut self.control_output,
            encryption: Some((plaintext, buffer)),
            ciphertext_length: 0,
        };
        let consumed_count = operation.run(&mut self.side, &mut self.incomplete_input)?;
        self.incomplete_input.drain(..consumed_count);
        if operation.encryption.is_some() {
            return Err(io::Error::other("the TLS handshake has not finished"));
        }
        let ciphertext_length = operation.ciphertext_length;
        Ok(&buffer[..ciphertext_length])
    }

    /// Returns the handshake messages and alerts that must be sent now.
    pub fn take_control_output(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.control_output)
    }
}

fn convert_error(error: rustls::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

fn append_message<Data>(
    mut message: EncodeTlsData<'_, Data>,
    output: &mut Vec<u8>,
) -> io::Result<()> {
    let start = output.len();
    loop {
        match message.encode(&mut output[start..]) {
            Err(EncodeError::InsufficientSize(InsufficientSizeError { required_size })) => {
                output.resize(start + required_size, 0)
            }
            result => return result.map(drop).map_err(io::Error::other),
        }
    }
}

/// Writes `prefix` and the records of `plaintext` to the start of `output`, and returns their length.
fn encrypt_records<Data>(
    mut writer: WriteTraffic<'_, Data>,
    prefix: &[u8],
    plaintext: &[u8],
    output: &mut Vec<u8>,
) -> io::Result<usize> {
    let start = prefix.len();
    output.resize(output.len().max(start), 0);
    output[..start].copy_from_slice(prefix);
    loop {
        match writer.encrypt(plaintext, &mut output[start..]) {
            Err(EncryptError::InsufficientSize(InsufficientSizeError { required_size })) => {
                output.resize(start + required_size, 0)
            }
            result => return result.map(|length| start + length).map_err(io::Error::other),
        }
    }
}
