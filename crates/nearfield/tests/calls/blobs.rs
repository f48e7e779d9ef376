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
        esac {CALL_CHILD}"#
    );
    let keys = "blobs = ['input.parts']\nnodes = ['compute-1']\ncalls = ['/child']";
    project.deploy_program("/parent", "1", keys, &script)?;
    let path = project.get_shared_path("blob");
    for (byte, transport) in (0..).zip(TRANSPORTS.into_iter().chain(["multipart"])) {
        for length in [1000, 5_000_000] {
            let content = vec![byte; length];
            fs::write(&path, &content)?;
            let digest = hex::encode(compute_sha256(&content));
            let params = format!(r#"{{"{transport}":0,"input":{{"parts":["{digest}"]}}}}"#);
            let command = format!("call /parent --params {params} --blob {}", path.display());
            let own_length = if transport == "multipart" { 3 } else { 0 };
            assert_eq!(
                project.run_command(&command)?,
                (length + own_length).to_string(),
                "{transport}"
            );
        }
    }
    Ok(())
}
