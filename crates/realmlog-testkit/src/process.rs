//! Operating-system resources of a node: its process, ports and files.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, mpsc};
use std::{fs, io, thread};

use tokio::net::TcpSocket;

const PORT_RANGE: Range<u16> = 16_000..32_000;
/// A detached node outlives its reservation, so no other kind of node is given its ports.
const DETACHED_PORT_RANGE: Range<u16> = 10_100..16_000;
const MAX_PORT_ATTEMPTS: usize = 200;

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

pub(crate) const LOG_FILE_NAME: &str = "node.log";

/// Builds the command that runs the node in `node_directory` in its own process group, with its
/// output appended to `node.log` there.
pub fn build_server_command(binary: &Path, node_directory: &Path) -> io::Result<Command> {
    let log =
        fs::File::options().create(true).append(true).open(node_directory.join(LOG_FILE_NAME))?;
    let mut command = Command::new(binary);
    command.arg("server").arg("--config").arg(node_directory);
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
    Ok(command)
}

/// Spawns `command` from a thread that lives as long as this process, because Linux sends the
/// parent-death signal when the spawning *thread* ends.
pub(crate) fn spawn_process(command: Command) -> io::Result<Child> {
    static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
        let (sender, requests) = mpsc::channel::<SpawnRequest>();
        thread::spawn(move || {
            for (mut command, result_sender) in requests {
                let _ = result_sender.send(command.spawn());
            }
        });
        sender
    });
    let (result_sender, result) = mpsc::channel();
    let _ = SPAWNER.send((command, result_sender));
    result.recv().map_err(io::Error::other)?
}

/// A free loopback port that no other process is given, even while the node is stopped.
///
/// The socket is bound but never listens. Linux lets the node bind the same address beside it, and
/// refuses connections while the node is stopped. Other systems do not, so there it is released.
pub struct ReservedPort {
    pub address: SocketAddr,
    _socket: Option<TcpSocket>,
}

impl ReservedPort {
    /// Reserves a random port below the range from which outgoing connections take theirs.
    pub fn reserve() -> io::Result<Self> {
        Self::reserve_for_node(false)
    }

    pub(crate) fn reserve_for_node(is_detached: bool) -> io::Result<Self> {
        let range = if is_detached { DETACHED_PORT_RANGE } else { PORT_RANGE };
        let reserve_random = || Self::reserve_port(rand::random_range(range.clone()));
        (1..MAX_PORT_ATTEMPTS)
            .fold(reserve_random(), |result, _| result.or_else(|_| reserve_random()))
    }

    /// Fails if any other socket has `port`, because SO_REUSEADDR is set only after binding.
    fn reserve_port(port: u16) -> io::Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
        socket.set_reuseaddr(true)?;
        let address = socket.local_addr()?;
        Ok(Self { address, _socket: cfg!(target_os = "linux").then_some(socket) })
    }
}

/// Copies a directory tree, skipping files that a running node removes meanwhile.
pub(crate) fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        ignore_not_found(if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target)
        } else {
            fs::copy(entry.path(), target).map(drop)
        })?;
    }
    Ok(())
}

pub(crate) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
