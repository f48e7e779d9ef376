//! Blobs that workers read from their function's shared memory.

use std::fs;

use bytes::Bytes;
use nearfield_membership::function::FunctionKind::Worker;
use nearfield_worker::{Sandbox, SandboxMechanism};

use crate::fixture::{TIMEOUT, TestRunner, assert_error_contains, build_worker_script};

const BLOB_BYTES: usize = 1 << 20;

/// Evaluates the parameter `code`, with the first blob's digest in `digest`.
const SCRIPT: &str = r#"
import ctypes, hashlib, mmap, os, time
import worker

kept = []

def list_arenas():
    paths = [f"/proc/self/fd/{name}" for name in os.listdir("/proc/self/fd")]
    return [path for path in paths if os.path.exists(path) and "memfd:" in os.readlink(path)]

def is_refused(action):
    try:
        return action() == -1
    except (OSError, TypeError):
        return True

def wait_for_file(path):
    while not os.path.exists(path):
        time.sleep(0.005)

def make_writable():
    start, end = (int(text, 16) for line in open("/proc/self/maps") if "memfd:" in line
                  for text in line.split()[0].split("-"))
    return ctypes.CDLL(None).mprotect(ctypes.c_void_p(start), ctypes.c_size_t(end - start), 3)

@worker.function
def handle_request(request):
    open("started", "w").close()
    digest = "00" * 32
    return eval(request.params["code"], globals() | locals())

handle_request.serve()
"#;

fn start_worker(mechanism: Option<SandboxMechanism>) -> TestRunner {
    let sandbox = Sandbox {
        mechanism,
        ..Sandbox::default()
    };
    let module_directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../python/nearfield");
    let mut runner = TestRunner::with_sandbox(
        Worker,
        "",
        |function| {
            function.command = ["python3", "-B", "-c", SCRIPT].map(String::from).into();
            (function.environment).insert("PYTHONPATH".into(), module_directory.into());
        },
        sandbox,
    );
    runner.wait_until(|runner| runner.status.ready == 1);
    runner
}

fn encode_code(code: &str) -> String {
    serde_json::json!({ "code": code }).to_string()
}

fn create_blobs(byte: u8, length: usize) -> Vec<([u8; 32], Bytes)> {
    vec![([0; 32], vec![byte; length].into())]
}

fn evaluate_code(runner: &mut TestRunner, code: &str, byte: u8) -> Result<String, String> {
    let id = runner.start_execution(&encode_code(code), create_blobs(byte, BLOB_BYTES));
    runner.wait_for_result(id)
}

#[test]
fn blobs_of_any_length_arrive_whole_as_bytes_and_as_views() {
    let mut runner = start_worker(None);
    let code = "[[hashlib.sha256(request.get_blob_view(f'{index:02x}' * 32)).hexdigest()
                  for index in range(3)],
                 [hashlib.sha256(blob).hexdigest() for blob in request.blobs.values()]]";
    for lengths in [[0, 1, 100], [1, 0, 40_001], [3_000_001, 63, 200_000]] {
        let create_content = |length| Bytes::from_iter((0..length).map(|_| rand::random::<u8>()));
        let contents = lengths.map(create_content);
        let digests = (contents.each_ref()).map(|content| nearfield_wire::compute_sha256(content));
        let blobs = (0..)
            .zip(contents)
            .map(|(index, content)| ([index; 32], content));
        let id = runner.start_execution(&encode_code(code), blobs.collect());
        let expected = serde_json::json!([digests.map(hex::encode), digests.map(hex::encode)]);
        assert_eq!(runner.wait_for_result(id), Ok(expected.to_string()));
    }
}

#[test]
fn worker_cannot_write_resize_or_free_the_memory() {
    let code = "[[is_refused(lambda: action(os.open(path, os.O_RDWR))) for action in (
        lambda file: os.pwrite(file, b'x', 0),
        lambda file: os.ftruncate(file, 0),
        lambda file: os.ftruncate(file, 1 << 40),
        lambda file: mmap.mmap(file, 4096),
        lambda file: ctypes.CDLL(None).fallocate(file, 3, ctypes.c_long(0), ctypes.c_long(4096)),
        lambda file: make_writable(),
        lambda file: request.get_blob_view(digest).__setitem__(0, 0),
    )] for path in list_arenas()]";
    for mechanism in [None, Some(SandboxMechanism::Landlock)] {
        let mut runner = start_worker(mechanism);
        let refusals = evaluate_code(&mut runner, code, 7).unwrap();
        assert_eq!(refusals, "[[true,true,true,true,true,true,true]]");
        let content = evaluate_code(&mut runner, "list(set(request.blobs[digest]))", 8);
        assert_eq!(content.as_deref(), Ok("[8]"));
    }
}

#[test]
fn another_function_cannot_open_the_memory() {
    for mechanism in [None, Some(SandboxMechanism::Landlock)] {
        let (mut owner, mut other) = (start_worker(mechanism), start_worker(mechanism));
        let code = "list_arenas()[0].replace('self', str(os.getpid()))";
        let worker_path = evaluate_code(&mut owner, code, 1).unwrap();
        let arena_path = fs::read_link(&worker_path).unwrap();
        let node_paths = (fs::read_dir(format!("/proc/{}/fd", std::process::id())).unwrap())
            .map(|entry| entry.unwrap().path())
            .filter(|path| fs::read_link(path).is_ok_and(|target| target == arena_path));
        let paths = Vec::from_iter(node_paths.chain([worker_path.into()]));
        assert!(paths.len() >= 3, "{paths:?}");
        let code = format!("all(is_refused(lambda: open(path)) for path in {paths:?})");
        assert_eq!(evaluate_code(&mut other, &code, 2).as_deref(), Ok("true"));
    }
}

#[test]
fn kept_views_and_requests_never_show_later_blobs() {
    let mut runner = start_worker(None);
    for (byte, value) in [
        (1, "request.get_blob_view(digest)"),
        (2, "request.get_blob_view(digest)[5:].cast('B')"),
        (3, "request"),
    ] {
        evaluate_code(&mut runner, &format!("kept.append({value})"), byte).unwrap();
    }
    (4..8).for_each(|byte| drop(evaluate_code(&mut runner, "0", byte).unwrap()));
    let code = "[list(set(view)) for view in (*kept[:2], kept[2].get_blob_view(digest), kept[2].blobs[digest])]";
    let contents = evaluate_code(&mut runner, code, 9);
    assert_eq!(contents.as_deref(), Ok("[[1],[2],[3],[3]]"));
}

#[test]
fn forked_child_reads_its_own_blobs_after_the_reply() {
    for (before_fork, after_fork) in [
        ("request", "value.blobs[digest]"),
        ("request.get_blob_view(digest)", "value"),
    ] {
        let mut runner = start_worker(None);
        let code = format!(
            "(lambda value: os.fork() or [wait_for_file('continue'),
              print(set({after_fork}), file=open('output', 'w'), flush=True), os._exit(0)])({before_fork})"
        );
        evaluate_code(&mut runner, &code, 1).unwrap();
        (2..6).for_each(|byte| drop(evaluate_code(&mut runner, "0", byte).unwrap()));
        fs::write(runner.get_path("continue"), "").unwrap();
        let read_output = |runner: &TestRunner| fs::read_to_string(runner.get_path("output"));
        runner.wait_until(|runner| read_output(runner).is_ok_and(|text| text.ends_with('\n')));
        assert_eq!(read_output(&runner).unwrap(), "{1}\n");
    }
}

const ARENA_MIB_CODE: &str = "os.stat(list_arenas()[0]).st_blocks >> 11";

#[test]
fn memory_is_reused_after_a_release_and_after_a_crash() {
    let mut runner = start_worker(None);
    let keep_view = "kept.__setitem__(slice(None), [request.get_blob_view(digest)])";
    for _ in 0..4 {
        (0..5).for_each(|byte| drop(evaluate_code(&mut runner, keep_view, byte).unwrap()));
        assert_error_contains(evaluate_code(&mut runner, "os._exit(3)", 0), "code 3");
    }
    assert_eq!(
        evaluate_code(&mut runner, ARENA_MIB_CODE, 0).as_deref(),
        Ok("2")
    );
}

#[test]
fn blobs_go_through_the_socket_while_kept_views_fill_the_memory() {
    let mut runner = start_worker(None);
    let params = encode_code("kept.append(request.get_blob_view(digest))");
    for byte in 0..6 {
        let id = runner.start_execution(&params, create_blobs(byte, 60 << 20));
        runner.wait_for_result(id).unwrap();
    }
    let code = format!("[[view[0] + view[-1] for view in kept], {ARENA_MIB_CODE} <= 256]");
    let contents = evaluate_code(&mut runner, &code, 0);
    assert_eq!(contents.as_deref(), Ok("[[0,2,4,6,8,10],true]"));
}

#[test]
fn early_request_does_not_overwrite_its_predecessor() {
    let mut runner = start_worker(None);
    let params = encode_code("wait_for_file('continue') or list(set(request.blobs[digest]))");
    let first_id = runner.start_execution(&params, create_blobs(1, BLOB_BYTES));
    runner.wait_until(|runner| runner.get_path("started").exists());
    let second_id = runner.start_after(first_id, TIMEOUT, &params, create_blobs(2, BLOB_BYTES));
    runner.run_for(std::time::Duration::from_millis(100));
    fs::write(runner.get_path("continue"), "").unwrap();
    assert_eq!(runner.wait_for_result(first_id).as_deref(), Ok("[1]"));
    assert_eq!(runner.wait_for_result(second_id).as_deref(), Ok("[2]"));
}

#[test]
fn worker_without_shared_memory_gets_large_blobs_from_its_socket_even_if_it_pauses() {
    let handler =
        format!(r#"sleep 0.2; send_result "$(head -c {BLOB_BYTES} | tr -cd a | wc -c) $request""#);
    let mut runner = TestRunner::new(Worker, &build_worker_script("", &handler), |_| {});
    let id = runner.start_execution("{}", create_blobs(b'a', BLOB_BYTES));
    let digest = "00".repeat(32);
    let line = format!(
        r#"{{"id":1,"blobs":[{{"length":{BLOB_BYTES},"sha256":"{digest}"}}],"params":{{}}}}"#
    );
    assert_eq!(
        runner.wait_for_result(id),
        Ok(format!("{BLOB_BYTES} {line}"))
    );
}
