//! Where a node runs, and the file which says that the real station has run there.

use std::fs::File;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use realmlog_consensus::read_boot_id;
use realmlog_protocol::{Domain, Hash, KeyEpoch, decode, encode};
use realmlog_store::disk::Disk;

const MARKER_NAME: &str = "archive-owner.bin";

/// A node's directories on one machine. A copy of them is another site.
#[derive(Clone, Debug)]
pub struct NodeSite {
    marker_path: PathBuf,
    /// Hashes what a file copy does not keep. It lasts across reboots.
    pub(super) id: Hash,
    /// Also differs in a clone of the machine, and after a reboot.
    pub(super) instance: u32,
}

impl NodeSite {
    /// Identifies the site of the node with these directories and this peer address.
    pub fn identify(
        identity_directory: &Path,
        data_directory: &Path,
        peer_address: SocketAddr,
    ) -> io::Result<Self> {
        let paths = [identity_directory.canonicalize()?, data_directory.canonicalize()?];
        let metadata = identity_directory.metadata()?;
        let birth_time = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let id = Domain::StateKey.hash(&(
            paths.each_ref().map(|path| path.as_os_str().as_encoded_bytes()),
            metadata.ino(),
            birth_time.map(|time| time.as_nanos()),
        ));
        let Hash([a, b, c, d, ..]) =
            Domain::StateKey.hash(&(id, read_boot_id(), metadata.dev(), peer_address.to_string()));
        let instance = u32::from_le_bytes([a, b, c, d]);
        Ok(Self { marker_path: identity_directory.join(MARKER_NAME), id, instance })
    }

    /// Voids the marker and the earlier permission, for directories that come from a snapshot.
    pub fn mark_as_restored(&mut self) -> io::Result<()> {
        self.instance = rand::random();
        self.replace_marker(&[])
    }

    /// Returns the recovery epoch of the station that has owned the archive at this site, if any.
    pub(super) fn read_marker(&self) -> Option<KeyEpoch> {
        let (id, recovery_epoch) = decode(&std::fs::read(&self.marker_path).ok()?).ok()?;
        (self.id == id).then_some(recovery_epoch)
    }

    pub(super) fn write_marker(&self, recovery_epoch: KeyEpoch) -> io::Result<()> {
        self.replace_marker(&encode(&(self.id, recovery_epoch)))
    }

    fn replace_marker(&self, content: &[u8]) -> io::Result<()> {
        let path = self.marker_path.with_added_extension("tmp");
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&path)?;
        file.write_all(content)?;
        file.sync_all()?;
        Disk::new().rename(&path, &self.marker_path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marker_holds_only_for_the_directories_that_it_was_written_in() {
        let root = tempfile::tempdir().unwrap();
        let identify = |identity: &str, data: &str, port| {
            let paths = [identity, data].map(|name| root.path().join(name));
            paths.iter().for_each(|path| std::fs::create_dir_all(path).unwrap());
            NodeSite::identify(&paths[0], &paths[1], ([127, 0, 0, 1], port).into()).unwrap()
        };
        let epoch = KeyEpoch { counter: 3, ..KeyEpoch::default() };
        let original = identify("identity", "data", 1);
        assert_eq!(original.read_marker(), None);
        original.write_marker(epoch).unwrap();

        std::fs::remove_dir(root.path().join("data")).unwrap();
        let restored = identify("identity", "data", 1);
        assert_eq!((restored.read_marker(), restored.instance), (Some(epoch), original.instance));
        assert_ne!(identify("identity", "data", 2).instance, original.instance);
        assert_eq!(identify("identity", "trial-data", 1).read_marker(), None);

        let copy = identify("copy", "data", 1);
        std::fs::copy(&original.marker_path, &copy.marker_path).unwrap();
        assert_eq!(copy.read_marker(), None);
        std::fs::rename(root.path().join("identity"), root.path().join("moved")).unwrap();
        std::fs::rename(root.path().join("copy"), root.path().join("identity")).unwrap();
        let mut site = identify("identity", "data", 1);
        assert_eq!(site.read_marker(), None);

        site.write_marker(epoch).unwrap();
        site.mark_as_restored().unwrap();
        assert_eq!(site.read_marker(), None);
    }
}
