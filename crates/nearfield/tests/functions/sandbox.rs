//! The files that a function can and cannot open.

use std::fs;
use std::path::Path;

use anyhow::Result;
use nearfield_membership::function::FunctionConfig;
use nearfield_membership::function::FunctionKind::Program;
use nearfield_testkit::local::harness::LocalCluster;
use nearfield_worker::{Sandbox, SandboxMechanism};
use tempfile::TempDir;

use crate::fixture::{TestRunner, assert_error_contains};

const MECHANISMS: [SandboxMechanism; 2] = [SandboxMechanism::Namespace, SandboxMechanism::Landlock];
/// Sets mode 700 through `setxattr`, `lsetxattr` or `fsetxattr`. A file system may lack ACLs.
const SET_ACL_SCRIPT: &str = r#"
import errno, os, sys
_, kind, path = sys.argv
target = os.open(path, os.O_RDONLY) if kind == "descriptor" else path
acl = bytes.fromhex("02000000 01000700ffffffff 04000000ffffffff 20000000ffffffff")
try:
    os.setxattr(target, "system.posix_acl_access", acl, follow_symlinks=kind != "link")
except OSError as error:
    sys.exit(error.errno != errno.EOPNOTSUPP)
"#;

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
        "python3 set_acl.py path code/cache",
        "mkdir -p ~/.cache/model && chmod -R 700 ~/.cache",
        "touch ~/file && ln ~/file ~/.cache/file",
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
        "grep content key",
        "mv key code/key",
        "chmod 0 link/packages/model",
        "cd node/packages && chmod -R 700 .",
        "chmod 600 /proc/self/fd/3 3< settings",
        "chmod 600 /dev/fd/9 9< settings",
        "python3 set_acl.py path settings",
        "python3 set_acl.py link node/key",
        "python3 set_acl.py descriptor node/packages/model",
        "cp --attributes-only --preserve=mode code/cache settings",
    ];
    for mechanism in MECHANISMS {
        let directory = TempDir::new()?;
        let root = directory.path();
        for name in [
            "code/model",
            "node/key",
            "node/packages/model",
            "settings",
            "key",
        ] {
            fs::create_dir_all(root.join(name).parent().unwrap())?;
            fs::write(root.join(name), "content")?;
        }
        fs::write(root.join("set_acl.py"), SET_ACL_SCRIPT)?;
        std::os::unix::fs::symlink("node", root.join("link"))?;
        let sandbox = Sandbox {
            mechanism: Some(mechanism),
            hidden_paths: vec![root.join("link"), root.join("absent"), root.join("key")],
            read_only_paths: vec![root.join("node/packages"), root.join("settings")],
            ..Sandbox::default()
        };
        let script = build_script(&[&allowed_commands[..], &denied_commands].concat());
        let configure = |function: &mut FunctionConfig| function.directory = root.into();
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
        "$BINARY --version",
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
        "$BINARY fault heal compute-0 --data-dir $DATA",
    ];
    let directory = TempDir::new()?;
    let script = build_script(&[&allowed_commands[..], &denied_commands].concat());
    let binary = env!("CARGO_BIN_EXE_nearfield");
    let script = format!("BINARY='{binary}' DATA=${{NEARFIELD_CA_FILE%/nodes/*}}\n{script}");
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

#[test]
fn a_function_cannot_administer_a_local_cluster_without_credentials() -> Result<()> {
    let (directory, binary) = (TempDir::new()?, env!("CARGO_BIN_EXE_nearfield"));
    let cluster = LocalCluster::start(binary, &["--compute-nodes", "3"])?;
    let data_directory = cluster.get_directory().display();
    let script = format!(
        "'{binary}' node remove --force compute-2 --data-dir '{data_directory}' 2>&1; true"
    );
    let functions_path = directory.path().join("functions.toml");
    let keys = format!("kind = 'program'\nfiles = []\ncommand = ['sh', '-c', {script:?}]");
    fs::write(
        &functions_path,
        format!("[[function]]\nname = '/test/access'\n{keys}"),
    )?;
    cluster.run_command(&["function", "deploy", functions_path.to_str().unwrap()])?;
    let output = cluster.run_command(&["call", "/test/access", "--params", "{}"])?;
    assert!(output.contains("needs the token"), "{output}");
    cluster.run_command(&["status", "--wait", "60s"])?;
    Ok(())
}

#[test]
fn a_functions_variables_reach_no_process_outside_the_sandbox() {
    // The dynamic loader of each process that has these variables creates `loader.PID`.
    for mechanism in MECHANISMS {
        let directory = TempDir::new().unwrap();
        let output_path = directory.path().join("loader").display().to_string();
        let sandbox = Sandbox {
            mechanism: Some(mechanism),
            hidden_paths: vec![directory.path().into()],
            ..Sandbox::default()
        };
        let environment = [
            ("LD_DEBUG".into(), "statistics".into()),
            ("LD_DEBUG_OUTPUT".into(), output_path),
        ];
        let configure = |function: &mut FunctionConfig| function.environment = environment.into();
        let mut runner = TestRunner::with_sandbox(Program, "echo =$LD_DEBUG", configure, sandbox);
        assert!(runner.run_execution("{}").unwrap().contains("=statistics"));
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    }
}

#[test]
fn a_directory_inside_a_read_only_one_stays_hidden() -> Result<()> {
    for mechanism in MECHANISMS {
        let directory = TempDir::new()?;
        let root = directory.path();
        let mut sandbox = create_protected_files(root, mechanism)?;
        sandbox.read_only_paths.push(root.into());
        let script = build_script(&["cat settings", "cat credentials/key", "touch file"]);
        let output = create_runner(root, &script, sandbox).run_execution("{}");
        assert_eq!(output.unwrap(), "cat settings\n", "{mechanism:?}");
    }
    Ok(())
}

#[test]
fn a_replaced_file_becomes_read_only_for_a_running_function() -> Result<()> {
    let script = r#"
        for content in first second; do
            echo $$ > "$SIGNALS/$content.pid"
            until [ -e "$SIGNALS/$content" ]; do sleep 0.01; done
            while (: >> settings); do sleep 0.01; done
        done
    "#;
    for mechanism in MECHANISMS {
        let (directory, signals) = (TempDir::new()?, TempDir::new()?);
        let root = directory.path();
        let script = format!("SIGNALS={:?}{script}", signals.path());
        let mut runner = create_runner(root, &script, create_protected_files(root, mechanism)?);
        let id = runner.start_execution("{}", Vec::new());
        for content in ["first", "second"] {
            runner.wait_until(|_| signals.path().join(format!("{content}.pid")).exists());
            fs::write(root.join("settings.new"), content)?;
            fs::rename(root.join("settings.new"), root.join("settings"))?;
            fs::write(signals.path().join(content), "")?;
        }
        assert_eq!(runner.wait_for_result(id).unwrap(), "", "{mechanism:?}");
    }
    Ok(())
}

#[test]
fn replacing_a_hidden_directory_kills_a_running_function() -> Result<()> {
    for mechanism in MECHANISMS {
        let directory = TempDir::new()?;
        let root = directory.path();
        let script = "echo nearfield-progress 1 >&2; sleep 120";
        let mut runner = create_runner(root, script, create_protected_files(root, mechanism)?);
        let id = runner.start_execution("{}", Vec::new());
        runner.wait_until(|runner| runner.fractions.contains(&Some(1.0)));
        fs::remove_dir_all(root.join("credentials"))?;
        fs::create_dir(root.join("credentials"))?;
        assert_error_contains(runner.wait_for_result(id), "credentials was replaced");
    }
    Ok(())
}

fn create_protected_files(
    root: &Path,
    mechanism: impl Into<Option<SandboxMechanism>>,
) -> Result<Sandbox> {
    fs::create_dir(root.join("credentials"))?;
    fs::write(root.join("credentials/key"), "content")?;
    fs::write(root.join("settings"), "content")?;
    Ok(Sandbox {
        mechanism: mechanism.into(),
        hidden_paths: vec![root.join("credentials")],
        read_only_paths: vec![root.join("settings")],
        ..Sandbox::default()
    })
}

fn create_runner(directory: &Path, script: &str, sandbox: Sandbox) -> TestRunner {
    let configure = |function: &mut FunctionConfig| function.directory = directory.into();
    TestRunner::with_sandbox(Program, script, configure, sandbox)
}

#[test]
fn the_shared_python_user_base_is_read_only() -> Result<()> {
    const EXPECTED_OUTPUT_VARIABLE: &str = "EXPECTED_LANDLOCK_OUTPUT";
    if let Ok(expected) = std::env::var(EXPECTED_OUTPUT_VARIABLE) {
        assert_eq!(MECHANISMS.map(probe_user_base), ["shared\n", &expected]);
        return Ok(());
    }
    // The node is the test's process, so each environment needs another process.
    for (home_name, expected) in [("home", "shared\n"), ("tmp/home", ""), ("tmp", "")] {
        let directory = TempDir::new()?;
        fs::create_dir(directory.path().join("tmp"))?;
        let output = std::process::Command::new(std::env::current_exe()?)
            .args([
                "--exact",
                "sandbox::the_shared_python_user_base_is_read_only",
            ])
            .env(EXPECTED_OUTPUT_VARIABLE, expected)
            .env("HOME", directory.path().join(home_name))
            .env("TMPDIR", directory.path().join("tmp"))
            .env_remove("PYTHONUSERBASE")
            .output()?;
        let report = String::from_utf8_lossy(&output.stdout);
        assert!(report.contains(" 1 passed"), "HOME={home_name}: {report}");
    }
    Ok(())
}

/// Returns whether a function gets the node's Python user base, and how it can change its code.
fn probe_user_base(mechanism: SandboxMechanism) -> String {
    let script = r#"
        [ "$PYTHONUSERBASE" ] && echo shared || exit 0
        for name in lib bin; do
            mkdir -p "$PYTHONUSERBASE/$name"
            if path=$(mktemp -p "$PYTHONUSERBASE/$name"); then rm "$path"; echo writable; fi
        done
        for path in "$PYTHONUSERBASE/lib" "$PYTHONUSERBASE/bin" "$PYTHONUSERBASE"; do
            if mv "$path" "$path.old"; then mv "$path.old" "$path"; echo replaceable; fi
        done
    "#;
    let sandbox = Sandbox {
        mechanism: Some(mechanism),
        ..Sandbox::default()
    };
    let mut runner = TestRunner::with_sandbox(Program, script, |_| {}, sandbox);
    runner.run_execution("{}").unwrap()
}

/// Tries to change the mode of `settings` in ways that a check of the call's path would miss.
const EVADE_MODE_CHECK_SCRIPT: &str = r#"
import contextlib, ctypes, mmap, os, platform, sys, threading
libc, own_path = ctypes.CDLL(None), sys.argv[1] + "/file"
open(own_path, "w").close()
os.dup2(os.open("settings", os.O_RDONLY), 200)
os.symlink("/proc/self/fd/200", own_path + ".link")
libc.chmod(os.fsencode(own_path + ".link"), 0o601)

def swap_link():
    while True:
        for target in own_path, os.path.abspath("settings"):
            os.symlink(target, own_path + ".new")
            os.rename(own_path + ".new", own_path + ".link")
threading.Thread(target=swap_link, daemon=True).start()
for _ in range(2000):
    libc.chmod(os.fsencode(own_path + ".link"), 0o602)

if platform.machine() == "x86_64" and not os.fork():
    # fchmod(200, 0o603) of the 32-bit ABI, which a kernel may lack.
    code = mmap.mmap(-1, 4096, prot=7)
    code.write(bytes.fromhex("53 b85e000000 bbc8000000 b983010000 cd80 5b c3"))
    ctypes.CFUNCTYPE(None)(ctypes.addressof(ctypes.c_char.from_buffer(code)))()
    os._exit(0)
with contextlib.suppress(ChildProcessError):
    os.wait()
# io_uring can set an ACL.
assert libc.syscall(425, 1, ctypes.create_string_buffer(120)) < 0
"#;

#[test]
fn a_function_cannot_evade_the_check_of_chmod_under_landlock() -> Result<()> {
    let (directory, links) = (TempDir::new()?, TempDir::new()?);
    let root = directory.path();
    let sandbox = create_protected_files(root, SandboxMechanism::Landlock)?;
    fs::write(root.join("evade.py"), EVADE_MODE_CHECK_SCRIPT)?;
    let permissions = root.join("settings").metadata()?.permissions();
    let script = format!("python3 evade.py {:?}", links.path());
    let output = create_runner(root, &script, sandbox).run_execution("{}");
    assert_eq!(root.join("settings").metadata()?.permissions(), permissions);
    assert_eq!(output, Ok(String::new()));
    Ok(())
}

#[test]
fn changes_to_a_functions_own_files_behave_alike_in_both_mechanisms() -> Result<()> {
    const SCRIPT: &str = r#"
import os, stat
os.chdir(os.environ["HOME"])
os.makedirs("directory/closed")
file = open("directory/file", "w")
os.symlink("directory/file", "link")
os.chmod("directory/closed", 0)
parent = os.open("directory", os.O_PATH)
for name, target in {
    "stdout": "/dev/stdout", "process": "/proc/self", "loop": "loop", "dangling": "absent",
    "directory/up": "..", "directory/chain": "../link",
}.items():
    os.symlink(target, name)
def change_mode_beyond_path_max(change):
    directory = os.open(".", os.O_PATH)
    name = os.urandom(100).hex()
    for _ in range(25):
        os.mkdir(name, dir_fd=directory)
        directory = os.open(name, os.O_PATH, dir_fd=directory)
    descriptor = os.open("file", os.O_CREAT, 0o600, dir_fd=directory)
    change(directory, descriptor)
    return stat.filemode(os.stat(descriptor).st_mode)
def change_mode_of_stream(descriptor, path, mode):
    original = os.dup(descriptor)
    os.dup2(file.fileno(), descriptor)
    try:
        os.chmod(path, mode)
    finally:
        os.dup2(original, descriptor)
for change in [
    lambda: os.chmod("link", 0o640),
    lambda: os.chmod(file.fileno(), 0o641),
    lambda: os.chmod("file", 0o642, dir_fd=parent),
    lambda: os.chmod(f"/dev/fd/{file.fileno()}", 0o643),
    lambda: change_mode_of_stream(0, "/dev/stdin", 0o650),
    lambda: change_mode_of_stream(1, "/dev/stdout", 0o651),
    lambda: change_mode_of_stream(2, "/dev/stderr", 0o652),
    lambda: change_mode_of_stream(1, "stdout", 0o653),
    lambda: os.chmod(f"process/fd/{file.fileno()}", 0o654),
    lambda: os.chmod(f"/proc/thread-self/fd/{parent}/up//directory/chain", 0o655),
    lambda: os.chmod("./" * 2044 + "link", 0o656),
    lambda: change_mode_beyond_path_max(lambda base, _: os.chmod("file", 0o657, dir_fd=base)),
    lambda: change_mode_beyond_path_max(lambda _, descriptor: os.chmod(descriptor, 0o660)),
    lambda: os.chmod("directory/closed/", 0),
    lambda: os.chmod("directory/closed/.", 0),
    lambda: os.chmod("loop", 0o600),
    lambda: os.chmod("dangling", 0o600),
    lambda: os.chmod("link/", 0o600),
    lambda: os.chmod("link/..", 0o700),
    lambda: os.chmod("x" * 256, 0o600),
    lambda: os.chmod("file", 0o600, dir_fd=999),
    lambda: os.chmod("file", 0o600, dir_fd=file.fileno()),
    lambda: os.chmod(os.path.abspath("link"), 0o661, dir_fd=999),
    lambda: os.setxattr("directory/up/", "user.e", b"", follow_symlinks=False),
    lambda: os.chmod("file", 0o644, dir_fd=parent, follow_symlinks=False),
    lambda: os.chmod("link", 0o600, follow_symlinks=False),
    lambda: os.chmod("", 0o600),
    lambda: os.chmod("absent", 0o600),
    lambda: os.chmod("directory/file/", 0o600),
    lambda: os.chmod("directory/closed/absent", 0o600),
    lambda: os.chmod(999, 0o600),
    lambda: os.setxattr("link", "user.a", b"value"),
    lambda: os.setxattr("link", "user.a", b"other", os.XATTR_CREATE),
    lambda: os.setxattr(file.fileno(), "user.b", b""),
    lambda: os.setxattr("link", "user.c", b"", follow_symlinks=False),
    lambda: os.setxattr("link", "trusted.d", b""),
    lambda: os.removexattr("link", "user.b"),
    lambda: os.removexattr(file.fileno(), "user.b"),
]:
    try:
        outcome = change()
    except (OSError, NotImplementedError, ValueError) as error:
        outcome = type(error), getattr(error, "errno", None)
    attributes = {name: os.getxattr("link", name) for name in sorted(os.listxattr("link"))}
    print(outcome, stat.filemode(os.stat("link").st_mode), attributes)
os.chmod("directory/closed", 0o700)
"#;
    let [expected, output] = MECHANISMS.map(|mechanism| {
        let directory = TempDir::new().unwrap();
        let sandbox = create_protected_files(directory.path(), mechanism).unwrap();
        fs::write(directory.path().join("change.py"), SCRIPT).unwrap();
        let mut runner = create_runner(directory.path(), "python3 change.py", sandbox);
        runner.run_execution("{}").unwrap()
    });
    assert!(expected.starts_with("None -rw-r-----"), "{expected}");
    assert_eq!(
        Vec::from_iter(output.lines()),
        Vec::from_iter(expected.lines())
    );
    Ok(())
}

/// Returns what `script` prints in `root`, whose subdirectory `outer/cluster` has the protected files.
fn run_above_cluster(
    mechanism: impl Into<Option<SandboxMechanism>>,
    script: &str,
) -> Result<String> {
    let directory = TempDir::new()?;
    let cluster_directory = directory.path().join("outer/cluster");
    fs::create_dir_all(&cluster_directory)?;
    let sandbox = create_protected_files(&cluster_directory, mechanism)?;
    let output = create_runner(directory.path(), script, sandbox).run_execution("{}");
    output.map_err(anyhow::Error::msg)
}

#[test]
fn a_function_cannot_rename_an_ancestor_of_a_protected_path() -> Result<()> {
    let script = build_script(&[
        "cat outer/cluster/settings",
        "mv -T outer/cluster outer/moved",
        "mv -T outer moved",
        "ls outer/cluster/credentials/tmp",
    ]);
    for mechanism in MECHANISMS {
        let output = run_above_cluster(mechanism, &script)?;
        assert_eq!(output, "cat outer/cluster/settings\n", "{mechanism:?}");
    }
    // The ancestors are still on one mount.
    let script = "touch file && ln file outer/cluster/file";
    run_above_cluster(SandboxMechanism::Namespace, script).map(drop)
}

/// Prints `moved` if it can rename `outer`. Only a mount in the caller's own namespace prevents a rename.
const NESTED_RENAME_SCRIPT: &str = r#"mkdir "$HOME/root"; python3 -c '
import ctypes, os, platform
libc, directory = ctypes.CDLL(None), os.open(".", os.O_PATH)
pivot_root = {"x86_64": 155, "aarch64": 41}[platform.machine()]
os.chdir(os.environ["HOME"])
if not (libc.unshare(0x10020000) or libc.mount(b"root", b"root", None, 4096, None)):
    os.chdir("root")
    if not (libc.syscall(pivot_root, b".", b".") or libc.umount2(b".", 2)):
        os.rename("outer", "moved", src_dir_fd=directory, dst_dir_fd=directory)
'; ls -d moved 2> /dev/null; true"#;

#[test]
fn a_nested_namespace_cannot_rename_an_ancestor_of_a_protected_path() {
    for mechanism in MECHANISMS {
        let output = run_above_cluster(mechanism, NESTED_RENAME_SCRIPT).unwrap();
        assert_eq!(output, "", "{mechanism:?}");
    }
}

#[test]
fn a_function_reaches_no_key_if_proc_sys_is_read_only() -> Result<()> {
    const INNER_RUN_VARIABLE: &str = "HAS_READ_ONLY_PROC_SYS";
    if std::env::var_os(INNER_RUN_VARIABLE).is_some() {
        let error = run_above_cluster(SandboxMechanism::Namespace, "true").unwrap_err();
        assert!(error.to_string().contains("max_mnt_namespaces"), "{error}");
        let script = format!("{NESTED_RENAME_SCRIPT}; cat */cluster/credentials/key; echo done");
        assert_eq!(run_above_cluster(None, &script)?, "done\n");
        return Ok(());
    }
    let script = r#"mount --bind -o ro /proc/sys /proc/sys && exec "$0" --exact "$1""#;
    let output = std::process::Command::new("unshare")
        .args(["--user", "--map-root-user", "--mount", "sh", "-c", script])
        .arg(std::env::current_exe()?)
        .arg("sandbox::a_function_reaches_no_key_if_proc_sys_is_read_only")
        .env(INNER_RUN_VARIABLE, "1")
        .output()?;
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(report.contains(" 1 passed"), "{output:?}");
    Ok(())
}

/// Prints the processes that it may signal. Signal 0 checks the permission and delivers nothing.
const SIGNAL_SCRIPT: &str = r#"
import contextlib, os, signal, subprocess, sys
child = subprocess.Popen(["sleep", "120"], start_new_session=True)
targets = {"node": int(sys.argv[1]), "reaper": os.getppid(), "sibling": int(sys.argv[2]), "child": child.pid}
for name, pid in targets.items():
    for send in lambda: os.kill(pid, 0), lambda: signal.pidfd_send_signal(os.pidfd_open(pid), 0):
        with contextlib.suppress(PermissionError):
            send()
            print(name)
child.kill()
"#;

#[test]
fn a_function_signals_only_its_descendants_if_the_kernel_has_the_signal_scope() -> Result<()> {
    const SIGNAL_SCOPE_ABI: nix::libc::c_long = 6;
    const VERSION_FLAG: u32 = 1;
    // SAFETY: with this flag, the call reads no memory and returns Landlock's ABI version.
    let abi = unsafe {
        nix::libc::syscall(
            nix::libc::SYS_landlock_create_ruleset,
            0usize,
            0usize,
            VERSION_FLAG,
        )
    };
    let expected = match abi >= SIGNAL_SCOPE_ABI {
        true => &["child"][..],
        false => &["node", "reaper", "sibling", "child"],
    };
    let expected = String::from_iter(expected.iter().map(|name| format!("{name}\n{name}\n")));
    for mechanism in MECHANISMS {
        let (directory, shared) = (TempDir::new()?, TempDir::new()?);
        let (root, pid_path) = (directory.path(), shared.path().join("sibling.pid"));
        let sandbox = create_protected_files(root, mechanism)?;
        fs::write(root.join("send.py"), SIGNAL_SCRIPT)?;
        // This process is the node. The first run is the second one's sibling.
        let script = format!(
            "[ -e {pid_path:?} ] && exec python3 send.py {} $(cat {pid_path:?})
            echo $$ > {pid_path:?}; sleep 120",
            std::process::id()
        );
        let mut runner = create_runner(root, &script, sandbox);
        runner.start_execution("{}", Vec::new());
        runner.wait_for_pid(&pid_path.to_string_lossy());
        assert_eq!(
            runner.run_execution("{}"),
            Ok(expected.clone()),
            "{mechanism:?}"
        );
    }
    Ok(())
}

#[test]
fn a_function_can_create_the_namespaces_of_a_browsers_sandbox() -> Result<()> {
    let script = "unshare --user --pid --net --ipc --fork true";
    run_above_cluster(SandboxMechanism::Namespace, script).map(drop)
}

mod known_issues {
    use nix::sys::signal::{Signal, kill};

    use super::*;

    #[test]
    #[should_panic(expected = "chmod failed in a non-dumpable process")]
    fn a_non_dumpable_process_can_call_chmod_under_landlock() {
        let script = r#"cd; python3 -c '
import ctypes, os
PR_SET_DUMPABLE = 4
assert ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0, 0, 0, 0) == 0
try:
    os.chmod(".", 0o700)
except OSError as error:
    print(error)
'"#;
        let [expected, output] =
            MECHANISMS.map(|mechanism| run_above_cluster(mechanism, script).unwrap());
        assert_eq!(expected, "");
        assert_eq!(output, "", "chmod failed in a non-dumpable process");
    }

    #[test]
    #[should_panic(expected = "the call was interrupted")]
    fn a_signal_does_not_interrupt_chmod_under_landlock() {
        // The timer fires while the reaper gets no CPU time.
        let script = r#"exec python3 -c '
import os, pathlib, signal, sys, time
shared, reaper = pathlib.Path(sys.argv[1]), os.getppid()
(shared / "reaper.pid").write_text(f"{reaper}\n")
while open(f"/proc/{reaper}/stat").read().rsplit(")")[-1].split()[0] != "T":
    time.sleep(0.01)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
try:
    os.chmod(os.environ["HOME"], 0o700)
except InterruptedError:
    (shared / "interrupted").touch()
signal.setitimer(signal.ITIMER_REAL, 0)
(shared / "done").touch()
'"#;
        let (directory, shared) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let (root, shared) = (directory.path(), shared.path());
        let sandbox = create_protected_files(root, SandboxMechanism::Landlock).unwrap();
        let mut runner = create_runner(root, &format!("{script} {shared:?}"), sandbox);
        runner.start_execution("{}", Vec::new());
        let reaper = runner.wait_for_pid(&shared.join("reaper.pid").to_string_lossy());
        kill(reaper, Signal::SIGSTOP).unwrap();
        runner.wait_until(|_| shared.join("done").exists());
        kill(reaper, Signal::SIGCONT).unwrap();
        assert!(
            !shared.join("interrupted").exists(),
            "the call was interrupted"
        );
    }
}
