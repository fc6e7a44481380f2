//! The object store, with timeouts and the few operations that an archive needs.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    ClientConfigKey, MultipartUpload, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    UpdateVersion,
};

use crate::error::{ArchiveError, Result};
use crate::failed_reads::FailedReads;
use crate::staged_file::{StagedFile, create_directory, remove_staged_files};

/// For the small requests that a client waits for.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// Added to [`READ_TIMEOUT`] for a range.
const MIN_READ_BYTES_PER_SECOND: u64 = 1 << 20;
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);
/// The only `AWS_*` variables that apply with a fixed key.
const PROXY_VARIABLES: [(&str, ClientConfigKey); 3] = [
    ("AWS_PROXY_URL", ClientConfigKey::ProxyUrl),
    ("AWS_PROXY_CA_CERTIFICATE", ClientConfigKey::ProxyCaCertificate),
    ("AWS_PROXY_EXCLUDES", ClientConfigKey::ProxyExcludes),
];
/// Without a proxy URL the library uses `ALL_PROXY` and similar variables, and no option disables
/// that. These values name a proxy and exclude every host from it.
const DIRECT_CONNECTION_OPTIONS: [(ClientConfigKey, &str); 2] = [
    (ClientConfigKey::ProxyUrl, "http://proxy.invalid"),
    (ClientConfigKey::ProxyExcludes, "*,0.0.0.0/0,::/0"),
];

/// Where an archive is. All nodes of a station need the same one.
#[derive(Clone, Debug)]
pub enum ArchiveLocation {
    /// A directory that exists already.
    Directory(PathBuf),
    /// A prefix in a bucket that exists already.
    S3(S3Location),
}

/// A prefix in an S3-compatible store.
#[derive(Clone, Debug)]
pub struct S3Location {
    /// The bucket's name.
    pub bucket: String,
    /// The start of every object's name. It may be empty.
    pub prefix: String,
    /// The server's URL, unless it is Amazon S3.
    pub endpoint: Option<String>,
    /// The bucket's region.
    pub region: Option<String>,
    /// How requests are signed.
    pub credentials: S3Credentials,
}

/// How requests to S3 are signed.
#[derive(Clone)]
pub enum S3Credentials {
    /// With a fixed key. No other server than the store, or the environment's proxy, is contacted.
    AccessKey { id: String, secret: String },
    /// As the `AWS_*` environment variables say, or else by the instance metadata service.
    Platform,
}

impl std::fmt::Debug for S3Credentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(if matches!(self, Self::Platform) { "Platform" } else { "AccessKey" })
    }
}

pub(crate) struct Objects {
    pub failed_reads: FailedReads,
    store: Arc<dyn ObjectStore>,
    /// Only for a directory: the configured one, and the organization's in it.
    directories: Option<(PathBuf, PathBuf)>,
}

/// The content of an object, read in order to replace it.
pub(crate) struct ObjectEdit {
    pub bytes: Vec<u8>,
    target: WriteTarget,
}

enum WriteTarget {
    Bucket(PutMode),
    File(StagedFile),
}

impl Objects {
    /// Makes no request. Every name is below `organization`.
    pub fn open(location: &ArchiveLocation, organization: &str) -> Result<Self> {
        let failed_reads = FailedReads::default();
        Ok(match location {
            ArchiveLocation::Directory(root) => {
                let root = std::path::absolute(root).map_err(describe_failure)?;
                let directory = root.join(organization);
                let prefix = Path::from_absolute_path(&directory).map_err(describe_failure)?;
                let store = PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix);
                Self { store: Arc::new(store), directories: Some((root, directory)), failed_reads }
            }
            ArchiveLocation::S3(location) => {
                let store = location.configure_client().build().map_err(describe_failure)?;
                let prefix = format!("{}/{organization}", location.prefix);
                Self {
                    store: Arc::new(PrefixStore::new(store, prefix)),
                    directories: None,
                    failed_reads,
                }
            }
        })
    }

    /// Fails unless the directory or the bucket exists and the credentials are accepted.
    pub async fn check_access(&self) -> Result<()> {
        self.has_groups().await.map(drop)
    }

    /// Like [`Self::check_access`], and also fails in a location without volumes, such as an empty mount point.
    pub async fn require_volumes(&self) -> Result<()> {
        self.has_groups().await?.then_some(()).ok_or_else(ArchiveError::describe_empty_location)
    }

    pub async fn has_groups(&self) -> Result<bool> {
        self.require_directory().await?;
        match run_request("listing", READ_TIMEOUT, self.store.list_with_delimiter(None)).await {
            Err(ArchiveError::Damaged { .. }) => Err(describe_failure("the bucket does not exist")),
            result => result.map(|listing| !listing.common_prefixes.is_empty()),
        }
    }

    pub async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let length = range.end - range.start;
        if length == 0 {
            return Ok(Bytes::new());
        }
        let timeout = READ_TIMEOUT + Duration::from_secs(length / MIN_READ_BYTES_PER_SECOND);
        let (path, end) = (name.into(), range.end);
        let read = async {
            match self.store.get_range(&path, range).await {
                Ok(bytes) => Ok(Some(bytes).filter(|bytes| bytes.len() as u64 == length)),
                // A store refuses a range that starts beyond the object's end.
                Err(_) if self.store.head(&path).await?.size < end => Ok(None),
                Err(error) => Err(error),
            }
        };
        let bytes = self.failed_reads.record_read(name, run_request(name, timeout, read).await)?;
        bytes.ok_or_else(|| ArchiveError::damaged(name, "is truncated"))
    }

    pub async fn read_object(&self, name: &str) -> Result<Bytes> {
        let read = async { self.store.get(&name.into()).await?.bytes().await };
        self.failed_reads.record_read(name, run_request(name, TRANSFER_TIMEOUT, read).await)
    }

    pub async fn read_length(&self, name: &str) -> Result<u64> {
        Ok(run_request(name, READ_TIMEOUT, self.store.head(&name.into())).await?.size)
    }

    pub async fn has_object(&self, name: &str) -> Result<bool> {
        match self.read_length(name).await {
            Err(ArchiveError::Damaged { .. }) => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Creates the organization's directory, which every write needs.
    pub async fn create_location(&self) -> Result<()> {
        self.require_directory().await?;
        self.run_in_directory(|directory| create_directory(&directory)).await.map(drop)
    }

    /// Durably stores an object, and reads it back.
    pub async fn write_object(&self, name: &str, bytes: Bytes) -> Result<()> {
        let target = self.stage_write(name, StagedFile::create).await?;
        self.write_to_target(name, bytes, target).await
    }

    /// Like [`Self::write_object`], for a new object with bodies. A request that the store executes
    /// after its repetition does not overwrite a later erasure.
    pub async fn create_object(&self, name: &str, bytes: Bytes) -> Result<()> {
        let mut target = self.stage_write(name, StagedFile::create).await?;
        if let WriteTarget::Bucket(mode) = &mut target {
            *mode = PutMode::Create;
        }
        self.write_to_target(name, bytes, target).await
    }

    /// Like [`Self::write_object`], for an object that another node may be editing.
    pub async fn replace_object(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let target = self.stage_write(name, StagedFile::create_replacement).await?;
        self.write_to_target(name, bytes.into(), target).await
    }

    /// [`Self::finish_edit`] fails if another node replaces the object meanwhile.
    pub async fn begin_edit(&self, name: &str) -> Result<ObjectEdit> {
        let mut target = self.stage_write(name, StagedFile::create_replacement).await?;
        let read = async {
            let response = self.store.get(&name.into()).await?;
            let version = UpdateVersion { e_tag: response.meta.e_tag.clone(), version: None };
            Ok((version, response.bytes().await?))
        };
        let (version, bytes) = run_request(name, TRANSFER_TIMEOUT, read).await?;
        if let WriteTarget::Bucket(mode) = &mut target {
            *mode = PutMode::Update(version);
        }
        Ok(ObjectEdit { bytes: bytes.into(), target })
    }

    pub async fn finish_edit(&self, name: &str, edit: ObjectEdit) -> Result<()> {
        self.write_to_target(name, edit.bytes.into(), edit.target).await
    }

    /// Starts an object that is written in parts of at least 5 MiB.
    pub async fn begin_upload(&self, name: &str) -> Result<Upload> {
        let parts = match self.stage_write(name, StagedFile::create).await? {
            WriteTarget::File(file) => UploadParts::File(Arc::new(file)),
            WriteTarget::Bucket(_) => UploadParts::Bucket(
                run_request(name, TRANSFER_TIMEOUT, self.store.put_multipart(&name.into())).await?,
            ),
        };
        Ok(Upload { name: name.to_owned(), parts })
    }

    /// Succeeds if the object is absent.
    pub async fn delete_object(&self, name: &str) -> Result<()> {
        match run_request(name, TRANSFER_TIMEOUT, self.store.delete(&name.into())).await {
            Err(ArchiveError::Damaged { .. }) => self.require_directory().await?,
            result => result?,
        }
        self.remove_partial_files(name).await
    }

    /// Lists the objects whose name starts with the path segments of `prefix`.
    pub async fn list_objects(&self, prefix: &str) -> Result<Vec<String>> {
        // The library lists a missing directory as empty.
        self.require_directory().await?;
        let names = self.store.list(Some(&prefix.into())).map_ok(|object| object.location.into());
        run_request(prefix, TRANSFER_TIMEOUT, names.try_collect()).await
    }

    /// Removes what interrupted writes have left in a directory, beside the object `name`. Such
    /// files hold bodies too, and no listing shows them. It also makes earlier deletions in that
    /// directory durable, which the library does not.
    pub async fn remove_partial_files(&self, name: &str) -> Result<()> {
        let name = name.to_owned();
        self.run_in_directory(|directory| remove_staged_files(&directory.join(name)))
            .await
            .map(drop)
    }

    async fn stage_write(
        &self,
        name: &str,
        create_file: fn(&std::path::Path, &str) -> io::Result<StagedFile>,
    ) -> Result<WriteTarget> {
        let Some((_, directory)) = self.directories.clone() else {
            return Ok(WriteTarget::Bucket(PutMode::Overwrite));
        };
        let file_name = name.to_owned();
        run_file_operation(name, move || create_file(&directory, &file_name))
            .await
            .map(WriteTarget::File)
    }

    async fn write_to_target(&self, name: &str, bytes: Bytes, target: WriteTarget) -> Result<()> {
        let (path, content) = (name.into(), bytes.clone());
        match target {
            WriteTarget::Bucket(mode) => {
                let is_creation = mode == PutMode::Create;
                let write = async {
                    match self.store.put_opts(&path, content.into(), mode.into()).await {
                        // An earlier attempt may have created it, which the comparison below shows.
                        Err(object_store::Error::AlreadyExists { .. }) if is_creation => Ok(()),
                        result => result.map(drop),
                    }
                };
                run_request(name, TRANSFER_TIMEOUT, write).await?;
            }
            WriteTarget::File(file) => {
                let write =
                    move || file.append_bytes(&content).and_then(|()| file.publish_object());
                run_file_operation(name, write).await?;
            }
        }
        match self.read_object(name).await? == bytes {
            true => Ok(()),
            false => Err(ArchiveError::damaged(name, "differs from what was just written")),
        }
    }

    /// The directory is never created, so that nothing is written below an unmounted path.
    async fn require_directory(&self) -> Result<()> {
        let Some((root, _)) = self.directories.clone() else { return Ok(()) };
        let check = move |_| match root.is_dir() {
            true => Ok(()),
            false => Err(io::Error::other(format!("{} is not a directory", root.display()))),
        };
        self.run_in_directory(check).await.map(drop)
    }

    /// Returns `None` for S3.
    async fn run_in_directory<T: Send + 'static>(
        &self,
        run: impl FnOnce(PathBuf) -> io::Result<T> + Send + 'static,
    ) -> Result<Option<T>> {
        let Some((_, directory)) = self.directories.clone() else { return Ok(None) };
        run_file_operation(&directory.display().to_string(), || run(directory)).await.map(Some)
    }
}

pub(crate) struct Upload {
    name: String,
    parts: UploadParts,
}

enum UploadParts {
    Bucket(Box<dyn MultipartUpload>),
    File(Arc<StagedFile>),
}

impl Upload {
    pub async fn write_part(&mut self, bytes: Vec<u8>) -> Result<()> {
        match &mut self.parts {
            UploadParts::Bucket(parts) => {
                run_request(&self.name, TRANSFER_TIMEOUT, parts.put_part(bytes.into())).await
            }
            UploadParts::File(file) => {
                let file = file.clone();
                run_file_operation(&self.name, move || file.append_bytes(&bytes)).await
            }
        }
    }

    pub async fn complete(&mut self) -> Result<()> {
        match &mut self.parts {
            UploadParts::Bucket(parts) => {
                run_request(&self.name, TRANSFER_TIMEOUT, parts.complete()).await.map(drop)
            }
            UploadParts::File(file) => {
                let file = file.clone();
                run_file_operation(&self.name, move || file.publish_object()).await
            }
        }
    }

    pub async fn abort(&mut self) {
        if let UploadParts::Bucket(parts) = &mut self.parts {
            drop(run_request(&self.name, READ_TIMEOUT, parts.abort()).await);
        }
    }
}

impl S3Location {
    fn configure_client(&self) -> AmazonS3Builder {
        // Without a key, the library would ask the instance metadata service for one.
        self.apply_settings(match &self.credentials {
            S3Credentials::AccessKey { id, secret } => {
                let builder =
                    AmazonS3Builder::new().with_access_key_id(id).with_secret_access_key(secret);
                PROXY_VARIABLES.into_iter().fold(
                    builder,
                    |builder, (name, key)| match std::env::var(name) {
                        Ok(value) => builder.with_config(AmazonS3ConfigKey::Client(key), value),
                        Err(_) => builder,
                    },
                )
            }
            S3Credentials::Platform => AmazonS3Builder::from_env(),
        })
    }

    /// Sets single options, because `with_client_options` would discard those of the environment.
    fn apply_settings(&self, mut builder: AmazonS3Builder) -> AmazonS3Builder {
        if let Some(endpoint) = &self.endpoint {
            // `AWS_ENDPOINT_URL_S3` would override what `with_endpoint` sets.
            builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
            if endpoint.starts_with("http://") {
                builder = builder.with_allow_http(true);
            }
        }
        if let Some(region) = &self.region {
            builder = builder.with_region(region);
        }
        let proxy_key = AmazonS3ConfigKey::Client(ClientConfigKey::ProxyUrl);
        if builder.get_config_value(&proxy_key).is_none() {
            for (key, value) in DIRECT_CONNECTION_OPTIONS {
                builder = builder.with_config(AmazonS3ConfigKey::Client(key), value);
            }
        }
        let timeout = format!("{}s", TRANSFER_TIMEOUT.as_secs());
        builder
            .with_bucket_name(&self.bucket)
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), timeout)
            // Not every S3-compatible store has the bulk request, which is the default even for one object.
            .with_disable_bulk_delete(true)
            .with_retry(RetryConfig { max_retries: 2, ..RetryConfig::default() })
    }
}

async fn run_request<T>(
    name: &str,
    timeout: Duration,
    request: impl Future<Output = object_store::Result<T>>,
) -> Result<T> {
    match tokio::time::timeout(timeout, request).await {
        Ok(Err(object_store::Error::NotFound { .. })) => {
            Err(ArchiveError::damaged(name, "is missing"))
        }
        Ok(result) => result.map_err(describe_failure),
        Err(_) => Err(describe_failure(format!("no answer for {name} within {timeout:?}"))),
    }
}

/// `operation` continues after a timeout.
async fn run_file_operation<T: Send + 'static>(
    name: &str,
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let task = async { Ok(tokio::task::spawn_blocking(operation).await?) };
    let result = run_request(name, TRANSFER_TIMEOUT, task).await?;
    result.map_err(|error| describe_failure(format!("{name}: {error}")))
}

fn describe_failure(error: impl ToString) -> ArchiveError {
    ArchiveError::Unreachable(error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAME: &str = "volume/object";

    fn open_directory(root: &std::path::Path) -> Objects {
        Objects::open(&ArchiveLocation::Directory(root.to_owned()), "organization").unwrap()
    }

    #[tokio::test]
    async fn stalled_edit_neither_blocks_nor_overwrites_a_later_one() {
        let root = tempfile::tempdir().unwrap();
        let (slow_node, other_node) = (open_directory(root.path()), open_directory(root.path()));
        other_node.create_location().await.unwrap();
        other_node.write_object(NAME, "original".into()).await.unwrap();

        let stalled_edit = slow_node.begin_edit(NAME).await.unwrap();
        let mut edit = other_node.begin_edit(NAME).await.unwrap();
        edit.bytes = "edited".into();
        slow_node.finish_edit(NAME, stalled_edit).await.unwrap_err();
        other_node.finish_edit(NAME, edit).await.unwrap();
        let stalled_edit = slow_node.begin_edit(NAME).await.unwrap();
        assert_eq!(stalled_edit.bytes, b"edited");
        other_node.replace_object(NAME, "tombstone".into()).await.unwrap();
        slow_node.finish_edit(NAME, stalled_edit).await.unwrap_err();

        assert_eq!(other_node.read_object(NAME).await.unwrap(), "tombstone");
    }

    #[tokio::test]
    async fn write_to_an_empty_mount_point_fails() {
        let root = tempfile::tempdir().unwrap();

        open_directory(root.path()).write_object(NAME, "content".into()).await.unwrap_err();

        assert_eq!(root.path().read_dir().unwrap().count(), 0);
    }

    #[tokio::test]
    async fn missing_directory_is_not_listed_as_empty() {
        let parent = tempfile::tempdir().unwrap();

        let result = open_directory(&parent.path().join("unmounted")).list_objects("volume").await;

        assert!(matches!(result, Err(ArchiveError::Unreachable(_))));
    }

    #[test]
    fn s3_client_has_the_overriding_endpoint_and_deletes_single_objects() {
        let location = S3Location {
            bucket: "bucket".to_owned(),
            prefix: String::new(),
            endpoint: Some("https://s3.example.org".to_owned()),
            region: None,
            credentials: S3Credentials::AccessKey {
                id: "id".to_owned(),
                secret: "secret".to_owned(),
            },
        };

        let builder = location.configure_client();
        let client_settings = [
            (ClientConfigKey::AllowHttp, "true"),
            (ClientConfigKey::ProxyUrl, "http://127.0.0.1:3128"),
        ];
        for (key, value) in client_settings {
            let key = AmazonS3ConfigKey::Client(key);
            let builder = location.apply_settings(AmazonS3Builder::new().with_config(key, value));
            assert_eq!(builder.get_config_value(&key).unwrap(), value, "{key:?} is kept");
        }

        assert_eq!(builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint), location.endpoint);
        assert_eq!(
            builder.get_config_value(&AmazonS3ConfigKey::DisableBulkDelete).unwrap(),
            "true"
        );
    }
}
