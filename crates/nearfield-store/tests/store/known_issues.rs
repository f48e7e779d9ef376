//! Expected failures. Each test asserts the behaviour that an open bug breaks.

use nearfield_replication::{ResultImporter, Storage};
use nearfield_store::StoreSettings;
use nix::libc::{self, sock_filter, sock_fprog};
use tempfile::TempDir;

use crate::fixture::{TestStore, build_settings};
use crate::result_fixture::{build_result, export_window};

/// Makes `fallocate` fail as on ext3, in this thread and in those that it starts.
fn disable_fallocate() {
    let build_instruction = |code: u32, jf, k| sock_filter {
        code: code as u16,
        jt: 0,
        jf,
        k,
    };
    let mut instructions = [
        build_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
        build_instruction(libc::BPF_JMP | libc::BPF_JEQ, 1, libc::SYS_fallocate as u32),
        build_instruction(
            libc::BPF_RET,
            0,
            libc::SECCOMP_RET_ERRNO | libc::EOPNOTSUPP as u32,
        ),
        build_instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
    ];
    let program = sock_fprog {
        len: instructions.len() as u16,
        filter: instructions.as_mut_ptr(),
    };
    nix::sys::prctl::set_no_new_privs().unwrap();
    // SAFETY: `program` and its instructions outlive the call, which copies them.
    let result = unsafe { libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &program) };
    assert_eq!(result, 0);
}

/// The log's files are opened write-only, and glibc's emulation of `posix_fallocate` reads them.
#[test]
#[should_panic(expected = "EBADF")]
fn store_opens_on_a_file_system_without_fallocate() {
    disable_fallocate();
    let directory = TempDir::new().unwrap();
    for _ in 0..2 {
        assert_eq!(TestStore::open(directory.path()).err(), None);
    }
}

/// `DiskImporter::add_chunk` refuses every chunk of a full store, although `FULL_DISK_COPY_BYTES`
/// allows 8 MiB. A full node thus cannot replace one damaged result, and salvages its store.
#[test]
#[should_panic(expected = "the full store has refused the result")]
fn store_at_its_size_limit_imports_one_small_result() {
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let mut source = TestStore::open(directories[0].path()).unwrap();
    source.put_results([&build_result(0, 0, 0, 8000)]);
    let chunks = export_window(&source.flush_results(), 0);
    let settings = StoreSettings {
        free_space_floor_bytes: u64::MAX,
        ..build_settings()
    };
    let mut store = TestStore::open_with_settings(directories[1].path(), settings).unwrap();
    store.wait_until("the store is full", |store| {
        store.storage.get_free_bytes() == 0
    });
    let outcome = store.storage.create_importer().add_chunk(&chunks[0]);
    assert_eq!(outcome, Ok(()), "the full store has refused the result");
}
