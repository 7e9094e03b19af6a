//! Failed system calls on the real file system, injected by a seccomp filter on the test's own thread.

use std::io::{Read, Seek};
use std::sync::Arc;

use kumo_store::view_store::{DiskViewStore, IngestionMode, ViewStore, ViewStoreError};
use kumo_store::{DiskFileSystem, FileSystem, Storage};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

use crate::fixture::*;

/// Makes `system_call` fail with `errno` on this thread, if it matches one of `rules` or there is none.
fn inject_failure(system_call: i64, rules: Vec<SeccompRule>, errno: i32) {
    let architecture = std::env::consts::ARCH.try_into().unwrap();
    let failure = SeccompAction::Errno(errno as u32);
    let rules = [(system_call, rules)].into();
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, failure, architecture);
    seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
}

/// Whether the kernel drops pages depends on the file system, so the test observes the request
/// instead: it makes exactly that call fail, and expects the error in the log.
#[test]
fn a_failed_sync_asks_the_kernel_to_drop_all_cached_pages_of_the_file() {
    let directory = tempfile::tempdir().unwrap();
    let file_system = DiskFileSystem::open(directory.path()).unwrap();
    let file = file_system.create_file("segment").unwrap();
    file.write_at(0, &[7; 10_000]).unwrap();
    let log_file = Arc::new(tempfile::tempfile().unwrap());
    let subscriber = tracing_subscriber::fmt().with_writer(log_file.clone());

    let sync_with_failure = move || {
        let _guard = tracing::subscriber::set_default(subscriber.finish());
        // The offset, the length (0 means all) and the advice.
        let arguments = [(1, 0), (2, 0), (3, libc::POSIX_FADV_DONTNEED as u64)];
        let conditions = arguments.map(|(index, value)| {
            SeccompCondition::new(index, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, value).unwrap()
        });
        let rule = SeccompRule::new(conditions.into()).unwrap();
        inject_failure(libc::SYS_fadvise64, vec![rule], libc::ENOSYS);
        file.sync().unwrap();
        inject_failure(libc::SYS_fdatasync, Vec::new(), libc::EIO);
        file.sync().unwrap_err()
    };
    let error = std::thread::spawn(sync_with_failure).join().unwrap();

    assert_eq!(error.raw_os_error(), Some(libc::EIO));
    let (mut reader, mut log) = (&*log_file, String::new());
    reader.rewind().unwrap();
    reader.read_to_string(&mut log).unwrap();
    assert_eq!(log.matches("cannot drop cached pages").count(), 1, "{log}");
}

#[test]
fn a_sync_of_new_segments_needs_no_file_descriptor() {
    let directory = tempfile::tempdir().unwrap();
    let file_system = Arc::new(DiskFileSystem::open(directory.path()).unwrap());
    let mut storage = Storage::open(file_system, SMALL_CONFIG).unwrap();
    storage.install_genesis(FIXTURE.genesis.clone()).unwrap();
    for index in 0..10 {
        storage
            .append_batch(encode_batch(index), Vec::new())
            .unwrap();
        let job = storage.begin_sync();
        let thread = std::thread::spawn(move || {
            inject_failure(libc::SYS_openat, Vec::new(), libc::EMFILE);
            job.run()
        });
        storage.finish_sync(thread.join().unwrap()).unwrap();
    }
}

#[test]
fn an_unreadable_page_of_the_view_store_is_corruption() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = DiskViewStore::open(directory.path()).unwrap();
    let mut ingestion = store.begin_ingestion(IngestionMode::Update).unwrap();
    ingestion.write(b"key", Some(b"value")).unwrap();
    ingestion.commit().unwrap();
    for (errno, is_corruption) in [(libc::EIO, true), (libc::ENOMEM, false)] {
        let snapshot = store.snapshot();
        let thread = std::thread::spawn(move || {
            inject_failure(libc::SYS_pread64, Vec::new(), errno);
            snapshot.get(b"key").unwrap_err()
        });
        let error = thread.join().unwrap();
        assert_eq!(
            matches!(error, ViewStoreError::Corrupt(_)),
            is_corruption,
            "{error}"
        );
    }
}
