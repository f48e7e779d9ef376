//! A child gets its parent's blobs, though the parent only names them.

use std::fs;

use anyhow::Result;
use nearfield_wire::compute_sha256;

use crate::support::*;

#[test]
fn a_child_gets_its_parents_blobs_through_every_transport() -> Result<()> {
    // No router has a copy, and the child's node has none in its cache.
    let project = Project::start(&["--set", "router.limits.blob_store_bytes=0"])?;
    let script = "cat $NEARFIELD_BLOB_DIRECTORY/* | wc -c | tr -dc 0-9";
    let keys = "blobs = ['input.parts']\nnodes = ['compute-0']";
    project.deploy_program("/child", "1", keys, script)?;
    let own_digest = hex::encode(compute_sha256(b"own"));
    let script = format!(
        r#"case $params in *multipart*)
            exec curl --silent --noproxy '*' --form blob=own http://$NEARFIELD_HTTP_EDGES/v1/call/child \
                --form-string "params=$(echo "$params" | sed 's/]/,"{own_digest}"]/')";;
        *body*)
            exec curl --silent --noproxy '*' --data own --globoff \
                "http://$NEARFIELD_HTTP_EDGES/v1/call/child?blob=input.parts&params=$(echo "$params" | sed 's/"/%22/g')";;
        esac {CALL_CHILD}"#
    );
    let keys = "blobs = ['input.parts']\nnodes = ['compute-1']\ncalls = ['/child']";
    project.deploy_program("/parent", "1", keys, &script)?;
    let path = project.get_shared_path("blob");
    for (byte, transport) in (0..).zip(TRANSPORTS.into_iter().chain(["multipart", "body"])) {
        for length in [1000, 5_000_000] {
            let content = vec![byte; length];
            fs::write(&path, &content)?;
            let digest = hex::encode(compute_sha256(&content));
            let params = format!(r#"{{"{transport}":0,"input":{{"parts":["{digest}"]}}}}"#);
            let command = format!("call /parent --params {params} --blob {}", path.display());
            let own_length = if TRANSPORTS.contains(&transport) {
                0
            } else {
                3
            };
            assert_eq!(
                project.run_command(&command)?,
                (length + own_length).to_string(),
                "{transport}"
            );
        }
    }
    Ok(())
}

/// Returns the first output, or the last error, of calls that name a blob of another device.
fn call_with_foreign_blob() -> Result<Result<String>> {
    let project = Project::start(&["--secure"])?;
    let keys = "nodes = ['compute-0']\nblobs = ['image']";
    project.deploy_program("/echo", "1", keys, "cat $NEARFIELD_BLOB_DIRECTORY/*")?;
    let [blob_path, token_path] = ["image", "token"].map(|name| project.get_shared_path(name));
    fs::write(&blob_path, "image")?;
    let line = project.run_command("credentials issue --prefix=/echo other")?;
    fs::write(&token_path, line.trim().trim_start_matches("other,"))?;
    let digest = hex::encode(compute_sha256(b"image"));
    let run_call = |key: u32, option: String| {
        project.run_command(&format!(
            r#"call /echo --params {{"image":"{digest}","key":{key}}} {option}"#
        ))
    };
    // A blob is cached only on its own call's path, and the routers may choose another for the next.
    let mut reply = Ok(String::new());
    for key in (0..40).step_by(2) {
        run_call(key, format!("--blob={}", blob_path.display()))?;
        reply = run_call(key + 1, format!("--token-file={}", token_path.display()));
        if reply.is_ok() {
            break;
        }
    }
    Ok(reply)
}

#[test]
fn digest_alone_gives_no_access_to_another_devices_blob() {
    match call_with_foreign_blob().unwrap() {
        Ok(output) => panic!("the function ran on another device's blob: {output}"),
        Err(error) => assert!(error.to_string().contains("missing-blob"), "{error}"),
    }
}
