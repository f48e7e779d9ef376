//! The checkpoints in a worker's progress lines.

use nearfield_membership::function::FunctionKind::Worker;

use crate::fixture::{TestRunner, build_worker_script};

#[test]
fn any_json_within_the_limit_is_passed_on_unchanged() {
    let deep = format!("{}{}", "[".repeat(500), "]".repeat(500));
    let texts = [
        r#"{"a": 1e999, "b":"\ud800"}"#,
        "18446744073709551616.10",
        &deep,
    ];
    let report =
        |json: &str| format!(r#"printf '{{"checkpoint":%s,"type":"progress"}}\n' {json} >&0;"#);
    let report_text = |length: usize| report(&format!(r#""\"$(printf '%0{}d' 0)\"""#, length - 2));
    let mut handler = texts.map(|text| report(&format!("'{text}'"))).concat();
    handler += &[
        report("null"),
        report_text(512 << 10),
        report_text((512 << 10) + 1),
    ]
    .concat();
    let script = build_worker_script("", &format!("{handler} send_result done"));
    let mut runner = TestRunner::new(Worker, &script, |_| {});
    assert_eq!(runner.run_execution("{}").as_deref(), Ok("done"));
    let contents = Vec::from_iter(runner.checkpoints.iter().map(|(_, content)| content));
    assert_eq!(contents[..3], texts);
    assert_eq!((contents.len(), contents[3].len()), (4, 512 << 10));
}

#[test]
fn a_checkpoint_in_a_batch_needs_its_requests_id() {
    let script = r#"
        echo '{"type":"ready","protocol":1,"batch":true}' >&0
        read -r first; read -r second
        echo '{"type":"progress","checkpoint":"ambiguous"}' >&0
        echo '{"type":"progress","id":2,"checkpoint":"second"}' >&0
        echo '{"type":"result","id":1,"length":0}' >&0
        echo '{"type":"progress","id":1,"checkpoint":"late"}' >&0
        echo '{"type":"progress","checkpoint":"ambiguous"}' >&0
        echo '{"type":"result","id":2,"length":0}' >&0
        read -r third
    "#;
    let mut runner = TestRunner::new(Worker, script, |function| function.max_batch_size = 2);
    let [_, id] = runner.start_batch(["{}", "{}"]);
    runner.wait_for_result(id).unwrap();
    assert_eq!(runner.checkpoints, [(id, r#""second""#.into())]);
}
