//! The files that a function can and cannot open.

use std::fs;

use anyhow::Result;
use nearfield_membership::function::FunctionKind::Program;
use nearfield_testkit::local::harness::LocalCluster;
use nearfield_worker::{Sandbox, SandboxMechanism};
use tempfile::TempDir;

use crate::fixture::TestRunner;

/// Returns a script that prints those of `commands` that succeed.
fn build_script(commands: &[&str]) -> String {
    let format_command =
        |command| format!("if ({command}) > /dev/null; then echo '{command}'; fi\n");
    commands.iter().map(format_command).collect()
}

#[test]
fn both_mechanisms_hide_directories_and_expose_their_listed_parts() -> Result<()> {
    let allowed_commands = [
        "cat code/model",
        "touch code/cache",
        "cat node/packages/model",
        "cat $NEARFIELD_BLOB_DIRECTORY/*",
        "cat settings",
        "head -c 1 /dev/urandom",
        "chmod 600 code/cache",
        "mkdir -p ~/.cache/model && chmod -R 700 ~/.cache",
    ];
    let denied_commands = [
        "cat node/key",
        "cat link/key",
        "rm node/key",
        "touch node/file",
        "touch node/packages/file",
        "echo >> node/packages/model",
        "echo >> settings",
        "mv code/cache settings",
        "ln node/key code/key",
        "cat /proc/$PPID/cwd/node/key",
        "umount -l node",
        "chmod 777 node/key",
        "chmod 0 link/packages/model",
        "cd node/packages && chmod -R 700 .",
        "chmod 600 /proc/self/fd/3 3< settings",
        "cp --attributes-only --preserve=mode code/cache settings",
    ];
    for mechanism in [SandboxMechanism::Namespace, SandboxMechanism::Landlock] {
        let directory = TempDir::new()?;
        let root = directory.path();
        for name in ["code/model", "node/key", "node/packages/model", "settings"] {
            fs::create_dir_all(root.join(name).parent().unwrap())?;
            fs::write(root.join(name), "content")?;
        }
        std::os::unix::fs::symlink("node", root.join("link"))?;
        let sandbox = Sandbox {
            mechanism: Some(mechanism),
            hidden_directories: vec![root.join("link"), root.join("absent")],
            read_only_paths: vec![root.join("node/packages"), root.join("settings")],
            ..Sandbox::default()
        };
        let script = build_script(&[&allowed_commands[..], &denied_commands].concat());
        let configure = |function: &mut nearfield_membership::function::FunctionConfig| {
            function.directory = root.into()
        };
        let mut runner = TestRunner::with_sandbox(Program, &script, configure, sandbox);
        let id = runner.start_execution("{}", vec![([0; 32], "blob".into())]);
        let output = runner.wait_for_result(id).unwrap();
        assert_eq!(
            Vec::from_iter(output.lines()),
            allowed_commands,
            "{mechanism:?}"
        );
    }
    Ok(())
}

#[test]
fn a_function_of_a_secure_cluster_opens_no_key_and_no_store() -> Result<()> {
    let allowed_commands = [
        "cat $NEARFIELD_CA_FILE",
        "cat $DATA/cluster.toml",
        "touch ~/file",
        "test ${HOME%/*} = $DATA/nodes/$NEARFIELD_NODE/homes",
    ];
    let denied_commands = [
        "cat $DATA/credentials/authority.key",
        "cat $DATA/credentials/token.key",
        "cat $DATA/credentials/admin.token",
        "cat $DATA/credentials/nodes/$NEARFIELD_NODE.pem",
        "cat $DATA/nodes/$NEARFIELD_NODE/store/format",
        "cat /proc/self/fd/*/store/format",
        "touch $DATA/nodes/controller-0/file",
        "echo >> $DATA/cluster.toml",
    ];
    let directory = TempDir::new()?;
    let script = build_script(&[&allowed_commands[..], &denied_commands].concat());
    let script = format!("DATA=${{NEARFIELD_CA_FILE%/nodes/*}}\n{script}");
    fs::write(directory.path().join("program.sh"), script)?;
    let functions_path = directory.path().join("functions.toml");
    let declaration = r#"
        [[function]]
        name = "/test/access"
        version = "1"
        kind = "program"
        command = ["sh", "program.sh"]
    "#;
    fs::write(&functions_path, declaration)?;
    let arguments = [
        "--secure",
        "--compute-nodes",
        "3",
        "--functions",
        functions_path.to_str().unwrap(),
    ];
    let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), &arguments)?;
    let output = cluster.run_command(&["call", "/test/access", "--params", "{}"])?;
    assert_eq!(Vec::from_iter(output.trim().lines()), allowed_commands);
    Ok(())
}
